"""WAIT1: with an open cursor, the deferred foreign key check of a waiting session gets 40001.

A block inserts a child with a deferred key, and leaves a cursor on another table open. A waiting
session replaces the parent with an equal row. PostgreSQL 15 commits both. At commit 4191b42a, the
replacement waited for the block, and both committed too.

Trigger: the cursor is open at the COMMIT. --control closes it.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
CREATE TABLE parcels (depot_id int REFERENCES depots DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3)"""
REPLACE_PARENT = "DELETE FROM depots WHERE id = 1; INSERT INTO depots VALUES (1)"
SETTINGS = "-c quorate.on_conflict=wait"


def reproduce_bug(options: argparse.Namespace) -> None:
    with (start_cluster(options, "--writers", 2, "--segments", 2) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool):
        rival = cluster.open_connection(1, options=SETTINGS)
        rival.execute(SCHEMA)
        session = cluster.open_connection(0, options=SETTINGS)
        for statement in ("BEGIN", "INSERT INTO parcels VALUES (1)",
                          "DECLARE pending CURSOR FOR TABLE orders", "FETCH pending"):
            session.execute(statement)
        if options.control:
            session.execute("CLOSE pending")
        replacement = pool.submit(rival.execute, REPLACE_PARENT)
        concurrent.futures.wait([replacement], timeout=2)
        try:
            session.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected COMMIT, got 40001: {error.diag.message_primary}") from None
        replacement.result()


run_reproduction(reproduce_bug)
