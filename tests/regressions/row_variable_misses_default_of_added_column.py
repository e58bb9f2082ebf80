"""A row variable gets NULL for a column that is added with a constant default, and is stored so.

PostgreSQL 15 stores the default. --control assigns the variable after the ALTER TABLE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = "CREATE TABLE parcels (id int, weight int); INSERT INTO parcels VALUES (1, 20)"
ASSIGNMENT = "SELECT * INTO saved FROM parcels;"
MIGRATION = f"""
DO $$
DECLARE saved parcels;
BEGIN
  {ASSIGNMENT}
  ALTER TABLE parcels ADD priority int DEFAULT 4;
  {{}}
  DELETE FROM parcels;
  INSERT INTO parcels SELECT * FROM unnest(ARRAY[saved]);
END $$"""
NULL_FIELD_CHECKS = """
DO $$
DECLARE unassigned parcels; not_found parcels; saved parcels;
BEGIN
  SELECT * INTO not_found FROM parcels WHERE false;
  SELECT * INTO saved FROM parcels;
  saved.priority := NULL;
  BEGIN
    ALTER TABLE parcels ADD undone text DEFAULT repeat('x', 2000);
    ASSERT length(saved.undone) = 2000, 'saved.undone lacks its default';
    ASSERT saved.priority IS NULL, 'saved.priority is not NULL';
    ASSERT unassigned.undone IS NULL, 'unassigned.undone is not NULL';
    ASSERT not_found.undone IS NULL, 'not_found.undone is not NULL';
    RAISE division_by_zero;
  EXCEPTION WHEN division_by_zero THEN NULL;
  END;
  ALTER TABLE parcels ADD label text;
  ASSERT saved.label IS NULL, 'saved.label has the default of an undone column';
END $$"""
EXPECTED_ROWS = [(1, 20, 4)]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(MIGRATION.format(ASSIGNMENT if options.control else ""))
        rows = connection.execute("SELECT * FROM parcels").fetchall()
        if rows == EXPECTED_ROWS:
            connection.execute(NULL_FIELD_CHECKS)
    if rows != EXPECTED_ROWS:
        raise BugFound(f"expected {EXPECTED_ROWS}, got {rows}")


run_reproduction(reproduce_bug)
