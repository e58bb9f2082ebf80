"""Recreating one table with a serial column fails open transactions on all other serial tables.

docs/transactions.md: under READ COMMITTED, a statement at a kept snapshot gets 40001 for "a change
of a relation that it names, or of any routine or type". Here it names no changed relation.
Trigger: after the transaction's first write, another session drops and recreates an unrelated table
with a serial column. The next insert that uses a serial default gets 40001, also with waiting.

--control recreates the unrelated table without a sequence.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = "CREATE TABLE parcels (id serial PRIMARY KEY, weight int); CREATE TABLE staging (id serial)"


def reproduce_bug(options: argparse.Namespace) -> None:
    column_type = "int" if options.control else "serial"
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        worker, loader = cluster.open_connection(0), cluster.open_connection(1)
        loader.execute(SETUP)
        for mode in ("error", "wait"):
            worker.execute(f"SET quorate.on_conflict = {mode}")
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute("INSERT INTO parcels (weight) VALUES (1)")
            loader.execute(f"DROP TABLE staging; CREATE TABLE staging (id {column_type})")
            try:
                worker.execute("INSERT INTO parcels (weight) VALUES (2)")
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                failures.append(mode)
                worker.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected commits, got 40001 with on_conflict in {failures}")


run_reproduction(reproduce_bug)
