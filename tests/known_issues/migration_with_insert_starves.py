"""A migration that inserts one row into a busy table never commits on new connections.

Unlike a repeated migration, it changes the catalog, so its late retry does not freeze the tables
that it has only written.

Depends on timing. --control omits the schema change.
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
    CREATE TABLE scans (day int) PARTITION BY LIST (day)"""
INSERT = "INSERT INTO parcels (grams) VALUES (1)"
MIGRATIONS = (
    ("CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1)", INSERT),
    ("ALTER TABLE scans ADD note text", INSERT),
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
        raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts of {failures}")


run_reproduction(reproduce_bug)
