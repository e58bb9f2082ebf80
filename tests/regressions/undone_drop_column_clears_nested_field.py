"""An assignment between a DROP COLUMN and its rollback clears that field in all nested rows.

PostgreSQL 15 keeps the field. The assignment of an element gives the documented 42804 at the next
use of its array. --control omits the assignments.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (id int, legacy_code int, weight int);
CREATE TABLE results (value text);
INSERT INTO parcels VALUES (1, 5, 20), (2, 6, 30)"""
MIGRATION = """
DO $$
DECLARE saved parcels[] := ARRAY(SELECT parcels FROM parcels ORDER BY id); holder record;
BEGIN
  SELECT saved[1] AS first_row, 0 AS step INTO holder;
  BEGIN
    ALTER TABLE parcels DROP legacy_code;
    {}
    RAISE EXCEPTION 'undo';
  EXCEPTION WHEN raise_exception THEN NULL;
  END;
  INSERT INTO results VALUES (holder.first_row::text), (saved[2]::text);
END $$"""
EXPECTED_VALUES = ["(1,5,20)", "(2,6,30)"]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(MIGRATION.format("" if options.control else "holder.step := 1;"))
        if not options.control:
            with contextlib.suppress(psycopg.errors.DatatypeMismatch):
                connection.execute(MIGRATION.format("saved[3] := NULL;"))
                raise BugFound("expected 42804 after the assignment of an element, got no error")
        values = [value for value, in connection.execute("SELECT value FROM results ORDER BY 1")]
    if values != EXPECTED_VALUES:
        raise BugFound(f"expected {EXPECTED_VALUES}, got {values}")


run_reproduction(reproduce_bug)
