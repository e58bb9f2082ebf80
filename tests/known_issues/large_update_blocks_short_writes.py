"""A large UPDATE that has lost a conflict blocks single-row updates for its whole re-execution.

pg_sleep gives the transaction the duration of an UPDATE of about 1,000,000 rows.
--control puts the single-row updates on another table.

Depends on timing.
"""
import argparse
import concurrent.futures
import time

from harness import BugFound, run_reproduction, start_cluster

EXECUTION_SECONDS = 7
MAX_LATENCY_SECONDS = 5


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--cache-mb", 64) as cluster:
        batch_connection, connection = cluster.open_connection(0), cluster.open_connection(1)
        for table in ("shipments", "depots"):
            connection.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, value int, note text); INSERT INTO"
                f" {table} SELECT i, 0, repeat('x', 300) FROM generate_series(1, 5000) i"
            )
        table = "depots" if options.control else "shipments"
        max_seconds = 0.0
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            large_update = executor.submit(
                batch_connection.execute,
                f"UPDATE shipments SET value = value + 1; SELECT pg_sleep({EXECUTION_SECONDS})",
            )
            while not large_update.done():
                start_time = time.monotonic()
                connection.execute(f"UPDATE {table} SET value = value + 1 WHERE id = 1")
                max_seconds = max(max_seconds, time.monotonic() - start_time)
                time.sleep(0.1)
            large_update.result()
        if max_seconds > MAX_LATENCY_SECONDS:
            raise BugFound(
                f"expected a single-row UPDATE within {MAX_LATENCY_SECONDS} s,"
                f" actual {max_seconds:.1f} s"
            )


run_reproduction(reproduce_bug)
