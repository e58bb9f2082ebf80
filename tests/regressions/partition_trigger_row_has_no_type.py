"""Common uses of NEW, or of a record copy of it, fail in the trigger of a partitioned table.

A record copy has lost its type, so EXECUTE ... USING fails with 0A000 and COALESCE with 42804.
NEW itself does not convert to the row type of the partitioned table (42883, 42846). PostgreSQL 15
accepts them all.

--control has a table without partitions.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

PLAIN_TABLE = "CREATE TABLE scans (id int, depot text)"
PARTITIONED_TABLE = PLAIN_TABLE + """ PARTITION BY RANGE (id);
    CREATE TABLE early_scans PARTITION OF scans FOR VALUES FROM (0) TO (10)
      PARTITION BY LIST (depot);
    CREATE TABLE early_north_scans PARTITION OF early_scans FOR VALUES IN ('north')"""
OBJECTS = """
    CREATE TABLE scan_history (LIKE scans);
    CREATE FUNCTION get_depot(scan scans) RETURNS text LANGUAGE sql AS 'SELECT scan.depot'"""
TRIGGER = """
    CREATE OR REPLACE FUNCTION audit_scan() RETURNS trigger LANGUAGE plpgsql AS $$
    DECLARE scan record;
    BEGIN
      IF TG_OP = 'DELETE' THEN scan := OLD; ELSE scan := NEW; END IF;
      {statement};
      RETURN NULL;
    END $$;
    DROP TRIGGER IF EXISTS audit_scan ON scans;
    CREATE TRIGGER audit_scan AFTER INSERT OR DELETE ON scans
      FOR EACH ROW EXECUTE FUNCTION audit_scan()"""
STATEMENTS = (
    "EXECUTE format('INSERT INTO %I SELECT ($1).*', 'scan_history') USING scan",
    "PERFORM to_jsonb(coalesce(scan, OLD))",
    "ASSERT get_depot(NEW) = 'north' AND get_depot(scan) = 'north' AND get_depot(OLD) IS NULL",
    "ASSERT (NEW::scans).depot = 'north' AND pg_typeof(NEW::scans) = 'scans'::regtype",
    "ASSERT pg_typeof(scan)::text = TG_TABLE_NAME",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(PLAIN_TABLE if options.control else PARTITIONED_TABLE)
        connection.execute(OBJECTS)
        for statement in STATEMENTS:
            connection.execute(TRIGGER.format(statement=statement))
            try:
                connection.execute("INSERT INTO scans VALUES (1, 'north')")
            except psycopg.DatabaseError as error:
                failures.append(f"{statement}: {error.sqlstate}")
    if failures:
        raise BugFound(f"expected each INSERT to succeed, actual {failures}")


run_reproduction(reproduce_bug)
