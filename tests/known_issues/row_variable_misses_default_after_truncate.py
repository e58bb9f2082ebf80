"""A row variable gets NULL for a column that is added with a default before a TRUNCATE.

--control assigns the variable after the ALTER TABLE.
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
  TRUNCATE parcels;
  INSERT INTO parcels SELECT * FROM unnest(ARRAY[saved]);
END $$"""
EXPECTED_ROWS = [(1, 20, 4)]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(MIGRATION.format(ASSIGNMENT if options.control else ""))
        rows = connection.execute("SELECT * FROM parcels").fetchall()
    if rows != EXPECTED_ROWS:
        raise BugFound(f"expected {EXPECTED_ROWS}, got {rows}")


run_reproduction(reproduce_bug)
