"""READ COMMITTED: a VOLATILE function saw the row of a transaction, but not its CREATE TABLE.

Another session creates a table and registers it, in one transaction. A function under a scan reads
the registry at a new snapshot, and then evaluates to_regclass with the catalog of the statement's
start. It reported the table as missing, and the block committed.

--control commits that transaction before the block.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE depots AS SELECT 1 AS id;
CREATE TABLE registry (depot_id int, table_name text);
CREATE FUNCTION find_missing_table(depot int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE registered_name text;
BEGIN
  SELECT table_name INTO registered_name FROM registry WHERE depot_id = depot;
  IF to_regclass(registered_name) IS NULL THEN RETURN registered_name; END IF;
  RETURN NULL;
END $$"""
CREATION = "CREATE TABLE scans_1 (id int); INSERT INTO registry VALUES (1, 'scans_1')"
# pg_sleep stands for the earlier rows of a long scan.
QUERY = "SELECT pg_sleep(1), find_missing_table(id) FROM depots"


def check_function(options: argparse.Namespace, schema: str) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cleanup, migration = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(schema)
        timer = threading.Timer(0.3, migration.execute, [CREATION])
        timer.start()
        if options.control:
            timer.join()
        try:
            cleanup.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            [(_, missing_name)] = cleanup.execute(QUERY).fetchall()
            cleanup.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        finally:
            timer.join()
        if missing_name is not None:
            raise BugFound(f"expected no missing table or 40001, got {missing_name!r}")


def reproduce_bug(options: argparse.Namespace) -> None:
    check_function(options, SCHEMA)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
