"""FN1: a DROP COLUMN that an exception handler undoes clears that field of a row variable.

A block reads a row into a %ROWTYPE variable. An inner block drops a column, reads another field of
the variable, and fails. The column is back, but the field is NULL, and the block then stores that.
PostgreSQL 15 and 4191b42a store the original value.

--control adds a column in place of the DROP COLUMN.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, note text, weight int);
    CREATE TABLE archive (id int PRIMARY KEY, note text, weight int);
    INSERT INTO parcels VALUES (1, 'fragile', 5)"""
MIGRATION = """
    DO $$
    DECLARE parcel parcels%ROWTYPE;
    BEGIN
      SELECT * INTO parcel FROM parcels WHERE id = 1;
      BEGIN
        ALTER TABLE parcels {action};
        INSERT INTO parcels (id) VALUES (parcel.id);
      EXCEPTION WHEN unique_violation THEN NULL;
      END;
      INSERT INTO archive VALUES (parcel.id, parcel.note, parcel.weight);
    END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        action = "ADD COLUMN height int" if options.control else "DROP COLUMN note"
        connection.execute(MIGRATION.format(action=action))
        actual = connection.execute("TABLE archive").fetchall()
    expected = [(1, "fragile", 5)]
    if actual != expected:
        raise BugFound(f"expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
