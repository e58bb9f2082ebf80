"""Under READ COMMITTED, an autocommit DO block that polls a row never saw its change.

Each statement should get a new snapshot, as in PostgreSQL. The loop ran until statement_timeout.
--control runs the block inside BEGIN.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

POLL = """DO $$ BEGIN
    WHILE NOT (SELECT is_ready FROM flags) LOOP PERFORM pg_sleep(0.05); END LOOP;
END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        poller, updater = cluster.open_connection(), cluster.open_connection()
        poller.execute("CREATE TABLE flags AS SELECT false AS is_ready")
        poller.execute("SET default_transaction_isolation = 'read committed'")
        poller.execute("SET statement_timeout = '5s'")
        if options.control:
            poller.execute("BEGIN")
        threading.Timer(1, updater.execute, ["UPDATE flags SET is_ready = true"]).start()
        try:
            poller.execute(POLL)
        except psycopg.errors.QueryCanceled:
            assert updater.execute("TABLE flags").fetchall() == [(True,)]
            raise BugFound("expected the loop to end after 1 s, got 57014 after 5 s") from None


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
