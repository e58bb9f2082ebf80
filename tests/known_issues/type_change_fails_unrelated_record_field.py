"""After ALTER COLUMN TYPE, a record's scalar field and an array's cardinality give 42804.

Neither reads a nested row, and PostgreSQL 15 returns both. --control omits the ALTER TABLE.
"""
import argparse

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
  SELECT saved[1] AS first_row, 7 AS batch_id INTO holder;
  {}
  INSERT INTO results VALUES (holder.batch_id), (cardinality(saved));
END $$"""
EXPECTED_VALUES = ["2", "7"]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        statement = "" if options.control else "ALTER TABLE parcels ALTER id TYPE bigint;"
        try:
            connection.execute(MIGRATION.format(statement))
        except psycopg.errors.DatatypeMismatch as error:
            raise BugFound(f"expected no error, got {error}") from error
        values = [value for value, in connection.execute("SELECT value FROM results ORDER BY 1")]
    if values != EXPECTED_VALUES:
        raise BugFound(f"expected {EXPECTED_VALUES}, got {values}")


run_reproduction(reproduce_bug)
