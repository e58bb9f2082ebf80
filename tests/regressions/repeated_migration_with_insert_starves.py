"""A repeated migration that inserts one row into a busy table never commits on new connections.

Its CREATE INDEX changes nothing, but counts as a lock. The INSERT has a generated key, and the
transaction reads no row, so its retry freezes no table.

--control omits the CREATE INDEX and the ALTER TABLE.
"""
import argparse
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

ATTEMPT_COUNT = 30
STATEMENT_INTERVAL_SECONDS = 0.05
SCHEMA = """
    CREATE TABLE parcels (id bigserial PRIMARY KEY, grams int);
    CREATE INDEX parcels_grams ON parcels (grams); CREATE TABLE depots (id int, name text)"""
INSERT = "INSERT INTO parcels (grams) VALUES (1)"
MIGRATIONS = (
    ("CREATE INDEX IF NOT EXISTS parcels_grams ON parcels (grams)", INSERT),
    ("ALTER TABLE depots ADD IF NOT EXISTS name text", INSERT),
)


def insert_parcels(cluster: Cluster, has_ended: threading.Event) -> None:
    with cluster.open_connection() as connection:
        while not has_ended.wait(0.005):
            connection.execute("INSERT INTO parcels (grams) VALUES (NULL)")


def retry_migration(cluster: Cluster, statements: tuple[str, ...]) -> bool:
    for _ in range(ATTEMPT_COUNT):
        with (
            contextlib.closing(cluster.open_connection()) as connection,
            contextlib.suppress(psycopg.errors.SerializationFailure),
        ):
            for statement in ("BEGIN ISOLATION LEVEL READ COMMITTED", *statements, "COMMIT"):
                time.sleep(STATEMENT_INTERVAL_SECONDS)
                connection.execute(statement)
            return True
    return False


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        has_ended = threading.Event()
        with ThreadPoolExecutor() as executor:
            inserts = executor.submit(insert_parcels, cluster, has_ended)
            try:
                failures = [
                    migration
                    for migration in MIGRATIONS
                    if not retry_migration(cluster, migration[1:] if options.control else migration)
                ]
            finally:
                has_ended.set()
            inserts.result()
        if failures:
            raise BugFound(f"expected a commit, got {ATTEMPT_COUNT} times 40001 for {failures}")


run_reproduction(reproduce_bug)
