"""Application instances that repeat a migration of 0.3 s at once stall short inserts for seconds.

The migration changes nothing and inserts one row into a busy table. Each retry, on a new
connection, freezes that table.

Depends on timing. --control omits the CREATE INDEX.
"""
import argparse
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

INSTANCE_COUNT = 16
STATEMENT_INTERVAL_SECONDS = 0.1
MAX_LATENCY_SECONDS = 3
TABLE = "CREATE TABLE parcels (id bigserial PRIMARY KEY, grams int)"
CREATION = "CREATE INDEX IF NOT EXISTS parcels_grams ON parcels (grams)"
INSERT = "INSERT INTO parcels (grams) VALUES (1)"


def measure_max_latency(cluster: Cluster, has_ended: threading.Event) -> float:
    max_latency = 0.0
    with cluster.open_connection() as connection:
        while max_latency <= MAX_LATENCY_SECONDS and not has_ended.wait(0.005):
            start_time = time.monotonic()
            connection.execute("INSERT INTO parcels (grams) VALUES (2)")
            max_latency = max(max_latency, time.monotonic() - start_time)
    return max_latency


def retry_migration(cluster: Cluster, instance_index: int, statements: tuple[str, ...]) -> None:
    time.sleep(instance_index * 0.03)
    while True:
        with (
            contextlib.closing(cluster.open_connection(instance_index % 2)) as connection,
            contextlib.suppress(psycopg.errors.SerializationFailure),
        ):
            for statement in ("BEGIN ISOLATION LEVEL READ COMMITTED", *statements):
                connection.execute(statement)
                time.sleep(STATEMENT_INTERVAL_SECONDS)
            connection.execute("COMMIT")
            return


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, cluster.open_connection() as connection:
        connection.execute(f"{TABLE}; {CREATION}")
        statements = (INSERT,) if options.control else (CREATION, INSERT)
        has_ended = threading.Event()
        start_time = time.monotonic()
        with ThreadPoolExecutor(INSTANCE_COUNT + 1) as executor:
            latency = executor.submit(measure_max_latency, cluster, has_ended)
            try:
                list(executor.map(lambda index: retry_migration(cluster, index, statements),
                                  range(INSTANCE_COUNT)))
            finally:
                has_ended.set()
        if latency.result() > MAX_LATENCY_SECONDS:
            raise BugFound(
                f"expected an insert within {MAX_LATENCY_SECONDS} s, got {latency.result():.1f} s;"
                f" the migrations took {time.monotonic() - start_time:.1f} s"
            )


run_reproduction(reproduce_bug)
