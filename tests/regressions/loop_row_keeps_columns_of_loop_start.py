"""After a DROP COLUMN in a loop's body, the nested rows of later iterations have shifted fields.

The loop's rows have the old columns, but the assignment records the new catalog for them.
--control drops the column before the loop.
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
  {}
  FOR holder IN SELECT saved[step] AS parcel FROM generate_series(1, 2) step LOOP
    ALTER TABLE parcels DROP IF EXISTS legacy_code;
    INSERT INTO results VALUES ((holder.parcel).weight);
  END LOOP;
END $$"""
EXPECTED_VALUES = ["20", "30"]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        statement = "ALTER TABLE parcels DROP legacy_code;" if options.control else ""
        connection.execute(MIGRATION.format(statement))
        values = [value for value, in connection.execute("SELECT value FROM results ORDER BY 1")]
    if values != EXPECTED_VALUES:
        raise BugFound(f"expected {EXPECTED_VALUES}, got {values}")


run_reproduction(reproduce_bug)
