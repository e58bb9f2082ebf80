"""After DROP COLUMN, a row inside an array variable gives the value of the preceding field.

1. A DO block saves the rows of parcels in an array, drops a column, and inserts the rows again.
2. Under READ COMMITTED, a DO block holds such an array while another session drops the column, and
   then copies (saved[1]).weight to another table.

Both store legacy_code as the weight, and commit. PostgreSQL 15 stores the weight. An error is an
acceptable result.

--control drops the last column.
"""
import argparse
import contextlib
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """DROP TABLE IF EXISTS parcels, weights; CREATE TABLE weights (weight int);
            CREATE TABLE parcels (id int, legacy_code int, weight int, legacy_flags int);
            INSERT INTO parcels VALUES (1, 5, 20, 0)"""
MIGRATION = """
DO $$ DECLARE saved parcels[] := ARRAY(SELECT parcels FROM parcels);
BEGIN
  {};
  DELETE FROM parcels;
  INSERT INTO parcels SELECT * FROM unnest(saved);
END $$"""
COPY = """
DO $$ DECLARE saved parcels[] := ARRAY['(1,5,20,0)'::parcels];
BEGIN
  PERFORM pg_sleep(1);
  INSERT INTO weights VALUES ((saved[1]).weight);
END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    alteration = f"ALTER TABLE parcels DROP {'legacy_flags' if options.control else 'legacy_code'}"
    with start_cluster(options, "--writers", 1) as cluster:
        migration, client = cluster.open_connection(), cluster.open_connection()
        migration.execute(SCHEMA)
        with contextlib.suppress(psycopg.DatabaseError):
            migration.execute(MIGRATION.format(alteration))
        weights = migration.execute("SELECT 'migration', weight FROM parcels").fetchall()

        migration.execute(SCHEMA)
        timer = threading.Timer(0.3, migration.execute, [alteration])
        timer.start()
        with contextlib.suppress(psycopg.DatabaseError):
            client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            client.execute(COPY)
            client.execute("COMMIT")
        timer.join()
        weights += migration.execute("SELECT 'other session', weight FROM weights").fetchall()
    if any(weight != 20 for _, weight in weights):
        raise BugFound(f"expected the weight 20 or an error, got {weights}")


run_reproduction(reproduce_bug)
