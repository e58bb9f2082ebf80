"""Application instances that repeat an idempotent migration at once all commit, beside writes.

Its ALTER TABLE changes nothing and still counts as a lock, so each write fails the backfill. The
retries, on new connections, need a freeze of the table, and must not end that of each other.

--control omits the writes.
"""
import argparse
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

INSTANCE_COUNT = 4
ATTEMPT_COUNT = 40
STATEMENT_INTERVAL_SECONDS = 0.05
MIGRATION = (
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "ALTER TABLE parcels ADD IF NOT EXISTS grams int",
    "UPDATE parcels SET grams = 0 WHERE grams IS NULL",
    "SELECT count(*) FROM parcels",
    "COMMIT",
)


def insert_parcels(cluster: Cluster, has_ended: threading.Event) -> None:
    with cluster.open_connection() as connection:
        while not has_ended.wait(0.005):
            connection.execute("INSERT INTO parcels VALUES (1)")


def retry_migration(cluster: Cluster, instance_index: int) -> None:
    time.sleep(instance_index * STATEMENT_INTERVAL_SECONDS)
    for _ in range(ATTEMPT_COUNT):
        with (
            contextlib.closing(cluster.open_connection(instance_index % 2)) as connection,
            contextlib.suppress(psycopg.errors.SerializationFailure),
        ):
            for statement in MIGRATION:
                time.sleep(STATEMENT_INTERVAL_SECONDS)
                connection.execute(statement)
            return
    raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE parcels (grams int)")
        has_ended = threading.Event()
        if options.control:
            has_ended.set()
        with ThreadPoolExecutor(INSTANCE_COUNT + 1) as executor:
            inserts = executor.submit(insert_parcels, cluster, has_ended)
            try:
                list(executor.map(retry_migration, [cluster] * INSTANCE_COUNT,
                                  range(INSTANCE_COUNT)))
            finally:
                has_ended.set()
            inserts.result()


run_reproduction(reproduce_bug)
