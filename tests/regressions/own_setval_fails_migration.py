"""A lone READ COMMITTED transaction with ALTER TABLE, setval and SKIP LOCKED always gets 40001.

Expected: it commits, because there is no other client. --control omits setval.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 10


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE jobs (id serial PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        for _ in range(ATTEMPT_COUNT):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    connection.execute("ALTER TABLE jobs ADD priority int")
                    if not options.control:
                        connection.execute("SELECT setval('jobs_id_seq', 1000)")
                    connection.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
                return
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
