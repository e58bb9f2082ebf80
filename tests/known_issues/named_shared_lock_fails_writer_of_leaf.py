"""FOR SHARE SKIP LOCKED fails a large transaction that has updated another row of the same leaf.

The commit of that lock writes the leaf, and a large transaction conflicts by page.
--control omits SKIP LOCKED.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0), (2, 0);
    CREATE TABLE invoices (document text)"""
LOAD = "INSERT INTO invoices SELECT repeat('x', 50000) FROM generate_series(1, 400)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        loader, holder = cluster.open_connection(), cluster.open_connection()
        holder.execute(SCHEMA)
        for sql in ("BEGIN", LOAD, "UPDATE depots SET total = 400 WHERE id = 1"):
            loader.execute(sql)
        lock = "FOR SHARE" if options.control else "FOR SHARE SKIP LOCKED"
        holder.execute(f"BEGIN; SELECT FROM depots WHERE id = 2 {lock}")
        holder.execute("COMMIT")
        try:
            loader.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got 40001: {error.diag.message_primary}") from None


run_reproduction(reproduce_bug)
