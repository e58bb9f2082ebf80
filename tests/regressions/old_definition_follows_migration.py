"""FEED8, FEED1: a change must have the name and columns that its table has at that point of the
feed.

Other writers insert into a table while one transaction migrates it. The feed sends some of those
inserts after the migration, with the old definition. PostgreSQL 15 sends them all before it.

- A migration renames a column, and logs its statement in a published table, from which a subscriber
  repeats it. Later rows with the old column then stop that subscriber.
- A rotation renames the table, creates a new one with its name, and truncates that, so that a
  subscriber empties its copy. The copy then gets rows that only the renamed table has.

Depends on timing. With --control, the inserts end before the migration.
"""
import argparse
import contextlib
import threading
import time
from typing import Any

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 30
CREATE_TABLE = "CREATE TABLE scans (code_0 uuid DEFAULT gen_random_uuid())"
Connection = psycopg.Connection[Any]


def insert_scans(dsn: str, stop: threading.Event) -> None:
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as connection:
        while not stop.is_set():
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute("INSERT INTO scans DEFAULT VALUES")


def list_later_inserts(
    connection: Connection, dsns: list[str], migration: str, is_control: bool
) -> list[str]:
    """Runs migration, and returns the inserts into scans that follow it in the feed."""
    stop = threading.Event()
    threads = [threading.Thread(target=insert_scans, args=[dsn, stop]) for dsn in 3 * dsns]
    for thread in threads:
        thread.start()
    time.sleep(0.3)
    migration += "; INSERT INTO migrations DEFAULT VALUES"
    if not is_control:
        connection.execute(migration)
    stop.set()
    for thread in threads:
        thread.join()
    if is_control:
        connection.execute(migration)
    changes = [
        data
        for data, in connection.execute(
            "SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL)"
        )
    ]
    start = next(index for index, data in enumerate(changes) if "public.migrations:" in data)
    return [data for data in changes[start:] if "public.scans: INSERT" in data]


def check_migrations(dsns: list[str], is_control: bool) -> None:
    connection = psycopg.connect(dsns[0], autocommit=True, prepare_threshold=None)
    connection.execute(
        f"{CREATE_TABLE}; CREATE TABLE migrations (id serial);CREATE PUBLICATION p FOR ALL TABLES"
    )
    connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    failures = []
    for index in range(ROUND_COUNT):
        migration = f"ALTER TABLE scans RENAME code_{index} TO code_{index + 1}"
        inserts = list_later_inserts(connection, dsns[1:], migration, is_control)
        if old_count := sum(f"code_{index}[" in data for data in inserts):
            failures.append(
                f"migration {index + 1}: expected no later row with the old column, got {old_count}"
            )
            break
    for index in range(ROUND_COUNT):
        migration = f"ALTER TABLE scans RENAME TO scans_{index}; {CREATE_TABLE}; TRUNCATE scans"
        inserts = list_later_inserts(connection, dsns[1:], migration, is_control)
        (row_count,) = connection.execute("SELECT count(*) FROM scans").fetchall()[0]
        if len(inserts) != row_count:
            failures.append(
                f"rotation {index + 1}: expected {row_count} later rows, as in the new "
                f"table, got {len(inserts)}"
            )
            break
    if failures:
        raise BugFound("; ".join(failures))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3, "--writer-threads", 1) as cluster:
        check_migrations(cluster.dsns, options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
