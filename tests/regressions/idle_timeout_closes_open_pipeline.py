"""CLI4: the idle timeouts also run between a Flush and its Sync, unlike in PostgreSQL.

psycopg's pipeline mode, pg-cursor and the cursors of postgres.js fetch rows with Flush. The control
omits the client's delay.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        for setting in ("idle_session_timeout", "idle_in_transaction_session_timeout"):
            connection = cluster.open_connection()
            connection.execute(f"SET {setting} = '1s'")
            if setting == "idle_in_transaction_session_timeout":
                connection.execute("BEGIN")
            try:
                with connection.pipeline():
                    connection.execute("SELECT 1").fetchall()
                    time.sleep(0 if options.control else 2)
                    connection.execute("SELECT 2").fetchall()
            except psycopg.Error:
                if not connection.closed:
                    raise
                failures.append(setting)
    if failures:
        raise BugFound(f"expected the pipeline to finish, but {failures} closed its connection")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
