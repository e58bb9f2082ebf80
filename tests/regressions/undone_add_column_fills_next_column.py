"""FN1: the field of a column whose ADD COLUMN a handler undoes reappears in the next new column.

An inner block adds a column, assigns that field of a row variable, and fails. The outer block adds
a column with another name and inserts the variable. That column gets the value of the undone one.
Expected: NULL. PostgreSQL 15 rejects the assignment, because its variable does not gain the field.

--control assigns NULL to the field.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY);
    INSERT INTO parcels VALUES (1)"""
MIGRATION = """
    DO $$
    DECLARE parcel parcels%ROWTYPE;
    BEGIN
      SELECT * INTO parcel FROM parcels;
      BEGIN
        ALTER TABLE parcels ADD COLUMN note text;
        parcel.note := {value};
        INSERT INTO parcels SELECT parcel.*;
      EXCEPTION WHEN unique_violation THEN NULL;
      END;
      parcel.id := 2;
      ALTER TABLE parcels ADD COLUMN depot text;
      INSERT INTO parcels SELECT parcel.*;
    END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(MIGRATION.format(value="NULL" if options.control else "'fragile'"))
        actual = connection.execute("SELECT id, depot FROM parcels ORDER BY id").fetchall()
    expected = [(1, None), (2, None)]
    if actual != expected:
        raise BugFound(f"expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
