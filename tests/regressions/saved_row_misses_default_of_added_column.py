"""A saved row gets NULL for a column that is added with a constant default, and is stored so.

PostgreSQL 15 gives the default. --control saves the rows after the ALTER TABLE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (id int, legacy_code int, weight int);
CREATE TABLE results (value text);
INSERT INTO parcels VALUES (1, 5, 20), (2, 6, 30)"""
MIGRATION = """
DO $$
DECLARE saved parcels[] := ARRAY(SELECT parcels FROM parcels ORDER BY id); holder record;
BEGIN
  ALTER TABLE parcels ADD priority int DEFAULT 4;
  {}
  DELETE FROM parcels;
  INSERT INTO parcels SELECT * FROM unnest(saved);
  INSERT INTO results SELECT parcels::text FROM parcels;
END $$"""
EXPECTED_VALUES = ["(1,5,20,4)", "(2,6,30,4)"]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        statement = "saved := ARRAY(SELECT parcels FROM parcels);" if options.control else ""
        connection.execute(MIGRATION.format(statement))
        values = [value for value, in connection.execute("SELECT value FROM results ORDER BY 1")]
    if values != EXPECTED_VALUES:
        raise BugFound(f"expected {EXPECTED_VALUES}, got {values}")


run_reproduction(reproduce_bug)
