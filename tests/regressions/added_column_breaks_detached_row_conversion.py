"""ADD COLUMN on a detached partition breaks a trigger that converts its row (42883).

The WHEN condition of a partition's trigger passes NEW to a function of the parent's row type.
DETACH and ADD COLUMN succeed, and every later INSERT fails. PostgreSQL still converts.

--control omits the ADD COLUMN.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE scans (region int, label text) PARTITION BY LIST (region);
    CREATE TABLE north_scans PARTITION OF scans FOR VALUES IN (1);
    CREATE FUNCTION is_unlabeled(scans) RETURNS bool LANGUAGE sql AS 'SELECT $1.label IS NULL';
    CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql
        AS $$BEGIN NEW.label := 'default'; RETURN NEW; END$$;
    CREATE TRIGGER labeling BEFORE INSERT ON north_scans
        FOR EACH ROW WHEN (is_unlabeled(NEW)) EXECUTE FUNCTION set_label();
    INSERT INTO north_scans VALUES (1, NULL)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute("ALTER TABLE scans DETACH PARTITION north_scans")
        if not options.control:
            connection.execute("ALTER TABLE north_scans ADD COLUMN weight int")
        try:
            connection.execute("INSERT INTO north_scans VALUES (1, NULL)")
        except psycopg.errors.UndefinedFunction as error:
            raise BugFound(f"expected INSERT 0 1, got 42883: {error}") from error


run_reproduction(reproduce_bug)
