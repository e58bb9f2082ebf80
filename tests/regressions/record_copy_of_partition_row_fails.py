"""FN9: the trigger of a partitioned table cannot pass a record copy of NEW as the table's row.

The trigger assigns NEW to a record variable, and passes that to a function whose parameter has the
row type of the partitioned table. Each INSERT fails with 42883, or with 42846 after an explicit
cast. PostgreSQL 15 accepts both.

--control has a table without partitions.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

PLAIN_TABLE = "CREATE TABLE scans (id int, depot text)"
PARTITIONED_TABLE = PLAIN_TABLE + """ PARTITION BY RANGE (id);
    CREATE TABLE early_scans PARTITION OF scans FOR VALUES FROM (0) TO (10)"""
HELPER = "CREATE FUNCTION get_depot(scan scans) RETURNS text LANGUAGE sql AS 'SELECT scan.depot'"
TRIGGER = """
    CREATE OR REPLACE FUNCTION normalize_scan() RETURNS trigger LANGUAGE plpgsql AS $$
    DECLARE scan record;
    BEGIN
      scan := NEW;
      NEW.depot := upper(get_depot({argument}));
      RETURN NEW;
    END $$;
    DROP TRIGGER IF EXISTS normalize_scan ON scans;
    CREATE TRIGGER normalize_scan BEFORE INSERT ON scans
      FOR EACH ROW EXECUTE FUNCTION normalize_scan()"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(PLAIN_TABLE if options.control else PARTITIONED_TABLE)
        connection.execute(HELPER)
        for argument in ("scan", "scan::scans"):
            connection.execute(TRIGGER.format(argument=argument))
            try:
                (actual,) = connection.execute(
                    "INSERT INTO scans VALUES (1, 'north') RETURNING depot"
                ).fetchone()
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual != "NORTH":
                failures.append(f"get_depot({argument}): expected NORTH, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
