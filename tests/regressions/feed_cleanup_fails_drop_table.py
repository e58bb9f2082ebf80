"""Freeing the change feed's record of a large transaction must not fail a DROP TABLE.

--control keeps the slot, so that nothing is freed.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        loader, dropper = cluster.open_connection(), cluster.open_connection()
        loader.execute("CREATE TABLE notes (body text); CREATE TABLE unused ()")
        loader.execute("CREATE PUBLICATION notes FOR TABLE notes")
        loader.execute("SELECT pg_create_logical_replication_slot('notes', 'pgoutput')")
        loader.execute("INSERT INTO notes SELECT repeat('y', 10000) FROM generate_series(1, 2000)")
        loader.execute("""SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
            'notes', NULL, NULL, 'proto_version', '1', 'publication_names', 'notes')""")
        dropper.execute("BEGIN; DROP TABLE unused")
        if not options.control:
            loader.execute("SELECT pg_drop_replication_slot('notes')")
        time.sleep(4)
        try:
            dropper.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected the DROP TABLE to commit, got {error}") from error


run_reproduction(reproduce_bug)
