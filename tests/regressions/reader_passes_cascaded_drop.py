"""TXN9: a READ COMMITTED block reads a table before and after a migration that locks it indirectly.

Each migration also updates the row. In PostgreSQL 15 it takes an ACCESS EXCLUSIVE lock on the
table, and so waits for the reader.

Trigger: the statement names another object than the table. --control drops the trigger by its name,
which gives the reader 40001.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """DROP TABLE IF EXISTS rates, invoices;
CREATE TABLE rates (id int PRIMARY KEY, cents int); INSERT INTO rates VALUES (1, 1);
CREATE TABLE invoices (rate_id int CONSTRAINT rate_key REFERENCES rates);
CREATE OR REPLACE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS
'BEGIN RETURN NULL; END';
CREATE TRIGGER audit AFTER DELETE ON rates EXECUTE FUNCTION ignore_row()"""
CHANGES = ("ALTER TABLE invoices DROP CONSTRAINT rate_key", "DROP TABLE invoices",
           "DROP FUNCTION ignore_row CASCADE")
CONTROL_CHANGE = "DROP TRIGGER audit ON rates"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reader, migration = cluster.open_connection(0), cluster.open_connection(1)
        for change in (CONTROL_CHANGE,) if options.control else CHANGES:
            migration.execute(SETUP)
            reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            first_rows = reader.execute("TABLE rates").fetchall()
            migration.execute(f"{change}; UPDATE rates SET cents = 2")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                if reader.execute("TABLE rates").fetchall() != first_rows:
                    failures.append(change)
            reader.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected equal rows or 40001, got the new row after {failures}")


run_reproduction(reproduce_bug)
