"""ADD COLUMN on a detached partition fails its inserts with 42883, if a function is overloaded.

A trigger condition passes NEW to get_kind(scans). The columns of regions are a prefix of those of
scans, so both overloads then omit fields, and neither is chosen. PostgreSQL keeps the function.
--control omits the second overload.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE scans (region int, label text) PARTITION BY LIST (region);
CREATE TABLE regions (region int) PARTITION BY LIST (region);
CREATE TABLE south_scans PARTITION OF scans FOR VALUES IN (2);
CREATE FUNCTION get_kind(scans) RETURNS text LANGUAGE sql AS $$SELECT 'scan'$$;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""
TRIGGER = """
CREATE TRIGGER keep_row BEFORE INSERT ON south_scans FOR EACH ROW
  WHEN (get_kind(NEW) = 'scan') EXECUTE FUNCTION keep_row()"""
OVERLOAD = "CREATE FUNCTION get_kind(regions) RETURNS text LANGUAGE sql AS $$SELECT 'region'$$"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute(OVERLOAD)
        connection.execute(TRIGGER)
        connection.execute("ALTER TABLE scans DETACH PARTITION south_scans")
        connection.execute("ALTER TABLE south_scans ADD weight int")
        try:
            connection.execute("INSERT INTO south_scans VALUES (2, 'a')")
        except psycopg.errors.UndefinedFunction as error:
            raise BugFound(f"expected INSERT 0 1, got {error.diag.message_primary}") from error


run_reproduction(reproduce_bug)
