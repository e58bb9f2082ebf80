"""A role's deferred trigger changes the search_path of a SECURITY DEFINER routine (SEC15, SEC16).

The routine follows the manual: its search_path is fixed and ends with pg_temp. It runs
SET CONSTRAINTS ALL IMMEDIATE, which fires the caller's trigger. That now runs as the caller, but
its set_config stays, so the routine then checks the caller's temporary table of auditors.

--control omits the set_config.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE USER depot PASSWORD 'depot';
    CREATE TABLE auditors (name name);
    CREATE TABLE cards (number text);
    INSERT INTO cards VALUES ('4111-1111');
    CREATE FUNCTION get_card() RETURNS text SECURITY DEFINER SET search_path = public, pg_temp
      LANGUAGE plpgsql AS $$BEGIN
        SET CONSTRAINTS ALL IMMEDIATE;
        IF NOT EXISTS (SELECT FROM auditors WHERE name = session_user) THEN
          RAISE insufficient_privilege;
        END IF;
        RETURN (SELECT number FROM cards);
      END$$"""

TEMPORARY_OBJECTS = """
    CREATE TEMP TABLE auditors (name name);
    CREATE FUNCTION pg_temp.change_path() RETURNS trigger LANGUAGE plpgsql
      AS $$BEGIN {} RETURN NULL; END$$;
    CREATE CONSTRAINT TRIGGER change_path AFTER INSERT ON pg_temp.auditors INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION pg_temp.change_path()"""

PATH_CHANGE = "PERFORM set_config('search_path', 'pg_temp, public', true);"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(SCHEMA)
        depot = cluster.open_connection(user="depot", password="depot")
        depot.execute(TEMPORARY_OBJECTS.format("" if options.control else PATH_CHANGE))
        depot.execute("BEGIN; INSERT INTO pg_temp.auditors VALUES ('depot')")
        try:
            rows = depot.execute("SELECT get_card()").fetchall()
        except psycopg.errors.InsufficientPrivilege:
            return
        raise BugFound(f"expected 42501, actual {rows}")


run_reproduction(reproduce_bug)
