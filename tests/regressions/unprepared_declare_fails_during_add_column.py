"""Under READ COMMITTED, an unprepared DECLARE fails with 0A000 during ADD COLUMN (SQL1, RD7).

The control sends the same query without DECLARE.
"""
import argparse
import concurrent.futures
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

COLUMN_COUNT = 100


def reproduce_bug(options: argparse.Namespace) -> None:
    query = ("" if options.control else "DECLARE export CURSOR FOR ") + "SELECT * FROM shipments"
    with start_cluster(options, "--writers", 2) as cluster:
        migration = cluster.open_connection(0)
        migration.execute("CREATE TABLE shipments (id int PRIMARY KEY)")
        is_finished = threading.Event()
        errors: list[str] = []

        def run_queries(connection: psycopg.Connection) -> None:
            while not is_finished.is_set():
                connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                try:
                    connection.execute(query)
                except psycopg.errors.FeatureNotSupported as error:
                    errors.append(str(error))
                connection.execute("ROLLBACK")

        with concurrent.futures.ThreadPoolExecutor() as pool:
            readers = [pool.submit(run_queries, cluster.open_connection(i % 2)) for i in range(4)]
            try:
                for index in range(COLUMN_COUNT):
                    migration.execute(f"ALTER TABLE shipments ADD COLUMN column_{index} int")
            finally:
                is_finished.set()
            for reader in readers:
                reader.result()
        if errors:
            raise BugFound(
                f"expected no error during {COLUMN_COUNT} ADD COLUMN statements, "
                f"got {len(errors)} of 0A000: {errors[0]}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
