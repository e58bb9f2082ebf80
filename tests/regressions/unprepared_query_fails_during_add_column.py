"""A `SELECT *` that the client never prepared fails with 0A000 while another session adds a column.

The writer plans the statement with one catalog and then takes its snapshot. With strong reads or
under READ COMMITTED, a round trip to storage lies in between, and a schema change during it gives
"cached plan must not change result type", even for a simple query. In PostgreSQL, such a statement
cannot get this error.

--control adds the columns to another table.
"""
import argparse
import collections
import threading
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster

SCHEMA_CHANGE_COUNT = 60


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        administrator = cluster.open_connection(1)
        administrator.execute(
            "CREATE TABLE parcels (id integer PRIMARY KEY); CREATE TABLE depots (id integer)"
        )
        failure_counts: collections.Counter[str] = collections.Counter()
        stop_event = threading.Event()

        def run_queries(label: str, setting: str, query: str, parameters: list[int] | None) -> None:
            connection = cluster.open_connection()
            connection.execute(f"SET {setting}")
            while not stop_event.is_set():
                try:
                    connection.execute(query, parameters)
                except psycopg.Error as error:
                    failure_counts[f"{label}: {error.sqlstate} {error}"] += 1
                    connection.execute("ROLLBACK")

        threads = [
            threading.Thread(target=run_queries, args=arguments)
            for arguments in [
                (
                    "unnamed statement",
                    "quorate.read_consistency = strong",
                    "SELECT * FROM parcels WHERE id = %s",
                    [1],
                ),
                (
                    "simple query",
                    "default_transaction_isolation = 'read committed'",
                    "BEGIN; SELECT 1; SELECT * FROM parcels; COMMIT",
                    None,
                ),
            ]
        ]
        for thread in threads:
            thread.start()
        for index in range(SCHEMA_CHANGE_COUNT):
            time.sleep(0.05)
            administrator.execute(
                f"ALTER TABLE {'depots' if options.control else 'parcels'} ADD note_{index} text"
            )
        stop_event.set()
        for thread in threads:
            thread.join(10)
        if failure_counts:
            raise BugFound(
                f"expected no error during {SCHEMA_CHANGE_COUNT} schema changes, got"
                f" {dict(failure_counts)}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
