"""A row in an array or a cursor got a wrong field after an ALTER TABLE of its table.

Each case expects the row, or the documented 42804 if its field is unknown.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MIGRATION = """
CREATE TABLE parcels (id int, legacy_code int, weight int);
INSERT INTO parcels VALUES (1, 5, 20), (2, 6, 30);
DO $$
DECLARE
  saved parcels[] := ARRAY(SELECT parcels FROM parcels ORDER BY id);
  parcel parcels;
  holder record;
  parcel_cursor CURSOR FOR SELECT saved[2] AS parcel;
BEGIN
  {};
  RAISE EXCEPTION '%', {};
END $$"""
UNDONE_BLOCK = "BEGIN {}; RAISE EXCEPTION 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END"
ADDITION = "ALTER TABLE parcels ADD priority int DEFAULT 4"
CASES = [
    (f"{ADDITION}; ALTER TABLE parcels ALTER priority DROP DEFAULT", "saved[1]", "(1,5,20,4)"),
    (f"{ADDITION}; ALTER TABLE parcels ALTER priority DROP DEFAULT; TRUNCATE parcels",
     "saved[1]", "42804"),
    ("ALTER TABLE parcels ADD number serial", "saved[1]", "42804"),
    (UNDONE_BLOCK.format(f"{ADDITION}; saved[1] := ROW(1, 5, 20, 7)")
     + "; ALTER TABLE parcels ADD flags int", "saved[1]", "(1,5,20,)"),
    (UNDONE_BLOCK.format("saved[1] := ROW(3, 7, 40)"), "saved[1]", "(3,7,40)"),
    ("OPEN parcel_cursor; ALTER TABLE parcels DROP legacy_code; FETCH parcel_cursor INTO holder",
     "(holder.parcel).weight", "30"),
    ("""FOREACH parcel IN ARRAY saved LOOP
          ALTER TABLE parcels DROP IF EXISTS legacy_code, ADD IF NOT EXISTS flags int;
        END LOOP""", "parcel", "(2,30,)"),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        for statements, expression, expected in CASES:
            actual = None
            try:
                connection.execute(MIGRATION.format(statements, expression))
            except psycopg.errors.RaiseException as error:
                actual = error.diag.message_primary
            except psycopg.errors.DatatypeMismatch as error:
                actual = error.sqlstate
            if actual != expected:
                failures.append(f"{statements}: expected {expected}, got {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
