"""The rows inside an array or a record variable kept their columns after an ALTER TABLE.

A handler restores a dropped field, and a changed field type gives 42804.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MIGRATION = """
CREATE TABLE parcels (id int, legacy_code int, weight int, label varchar);
CREATE TABLE results (step int, value text);
INSERT INTO parcels VALUES (1, 5, 20, 'a'), (2, 6, 30, NULL);
DO $$
DECLARE
  saved parcels[] := ARRAY(SELECT parcels FROM parcels ORDER BY id);
  holder record;
  parcel parcels;
BEGIN
  SELECT saved[1] AS first_row, saved[2] AS second_row, 0 AS counter INTO holder;
  BEGIN
    ALTER TABLE parcels DROP legacy_code;
    INSERT INTO results VALUES (1, saved::text);
    RAISE EXCEPTION 'undo';
  EXCEPTION WHEN raise_exception THEN NULL;
  END;
  INSERT INTO results VALUES (2, saved::text);
  ALTER TABLE parcels DROP legacy_code, ADD flags int;
  INSERT INTO results VALUES (3, saved::text), (4, (holder.first_row).weight);
  holder.counter := 1;
  holder.first_row := saved[2];
  INSERT INTO results VALUES (5, holder::text);
  ALTER TABLE parcels RENAME weight TO grams;
  ALTER TABLE parcels ALTER label TYPE text;
  saved[3] := ROW(3, 40, 'c', 7);
  INSERT INTO results VALUES (6, to_jsonb(saved)->0);
  INSERT INTO results SELECT 7, count(*) FROM parcels WHERE parcels = ANY (saved);
  FOREACH parcel IN ARRAY saved LOOP
    INSERT INTO results VALUES (7 + parcel.id, parcel.grams);
  END LOOP;
END $$;
"""
EXPECTED_VALUES = [
    '{"(1,5,20,a)","(2,6,30,)"}', '{"(1,20,a,)","(2,30,,)"}', "20", '("(2,30,,)","(2,30,,)",1)',
    '{"id": 1, "flags": null, "grams": 20, "label": "a"}', "2", "20", "30", "40",
]
TYPE_CHANGE = """
DO $$ DECLARE kept parcels[] := ARRAY(SELECT parcels FROM parcels);
BEGIN
  ALTER TABLE parcels ALTER id TYPE bigint;
  DELETE FROM parcels WHERE parcels <> ALL (kept);
END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        try:
            connection.execute(MIGRATION)
        except psycopg.errors.DatatypeMismatch as error:
            raise BugFound(f"expected no error, got {error}") from error
        values = [value for value, in connection.execute("SELECT value FROM results ORDER BY step")]
        if values != EXPECTED_VALUES:
            raise BugFound(f"expected {EXPECTED_VALUES}, got {values}")
        with contextlib.suppress(psycopg.errors.DatatypeMismatch):
            connection.execute(TYPE_CHANGE)
            raise BugFound("expected 42804 after the type change, got no error")


run_reproduction(reproduce_bug)
