"""TXN9, SCH9: after a write under READ COMMITTED, nextval('name') takes a value from the sequence
that had the name before an acknowledged swap. It commits an id that the successor gives out too.

--control commits the swap before the first write.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = "CREATE SEQUENCE ids; CREATE TABLE events (id int); CREATE TABLE parcels (id int)"
SWAP = "ALTER SEQUENCE ids RENAME TO old_ids; CREATE SEQUENCE ids"
INSERT = "INSERT INTO parcels VALUES (nextval('ids'))"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.read_consistency=strong"
        worker, migration = (cluster.open_connection(index, options=settings) for index in (0, 1))
        migration.execute(SETUP)
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        if options.control:
            migration.execute(SWAP)
        worker.execute("INSERT INTO events VALUES (1)")
        if not options.control:
            migration.execute(SWAP)
        try:
            worker.execute(INSERT)
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        migration.execute(INSERT)
        ids = [row[0] for row in migration.execute("SELECT id FROM parcels")]
    if len(set(ids)) < len(ids):
        raise BugFound(f"expected the ids 1 and 2, or 40001, got {ids}")


run_reproduction(reproduce_bug)
