"""TXN9: a READ COMMITTED transaction reads a table before and after a migration that has dropped an
index or a trigger, and has updated the rows. In PostgreSQL 15 that migration waits for the reader.
--control sets NOT NULL instead, which gives the reader 40001.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """DROP TABLE IF EXISTS rates; CREATE TABLE rates AS SELECT 1 AS cents;
CREATE INDEX rates_index ON rates (cents);
CREATE OR REPLACE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS
'BEGIN RETURN NULL; END';
CREATE TRIGGER audit AFTER DELETE ON rates EXECUTE FUNCTION ignore_row()"""
CHANGES = ("DROP INDEX rates_index", "DROP TRIGGER audit ON rates")
CONTROL_CHANGE = "ALTER TABLE rates ALTER cents SET NOT NULL"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reader, migration = cluster.open_connection(0), cluster.open_connection(1)
        for change in (CONTROL_CHANGE,) if options.control else CHANGES:
            migration.execute(SETUP)
            reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            before = reader.execute("TABLE rates").fetchall()
            migration.execute(f"{change}; UPDATE rates SET cents = 100")
            try:
                if reader.execute("TABLE rates").fetchall() != before:
                    failures.append(change)
                reader.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                reader.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected equal reads or 40001, got different ones after {failures}")


run_reproduction(reproduce_bug)
