"""A role's open cursor runs as the superuser when a SECURITY DEFINER routine writes (SEC15, SEC7).

The first write or EXCEPTION block of a routine buffers the session's open cursors, and evaluates
them with the routine's role. The role's only privileges are EXECUTE on two harmless routines with a
fixed search_path, and SELECT on a view. Its cursors then read a table without SELECT, and call a
function without EXECUTE. A plain cursor over a view that filters by current_user returns the rows
of the superuser. The expected values are those of PostgreSQL 15, and 0A000 is acceptable too.

--control calls neither routine.
"""
import argparse
import itertools
from typing import Any

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE USER depot PASSWORD 'depot';
    CREATE TABLE cards (number text);
    INSERT INTO cards VALUES ('4111-1111');
    CREATE TABLE notes (author name, body text);
    INSERT INTO notes VALUES ('depot', 'own note'), (current_user, 'note of the superuser');
    CREATE VIEW own_notes AS SELECT body FROM notes WHERE author = current_user;
    GRANT SELECT ON own_notes TO depot;
    CREATE TABLE scans (id int);
    CREATE FUNCTION get_card() RETURNS text STABLE SECURITY DEFINER
      SET search_path = public, pg_temp LANGUAGE sql AS 'SELECT number FROM cards';
    CREATE FUNCTION add_scan() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp
      LANGUAGE sql AS 'INSERT INTO scans VALUES (1)';
    CREATE FUNCTION catch_error() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp
      LANGUAGE plpgsql AS 'BEGIN NULL; EXCEPTION WHEN division_by_zero THEN NULL; END';
    REVOKE EXECUTE ON FUNCTION get_card, add_scan, catch_error FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION add_scan, catch_error TO depot"""

TEMPORARY_FUNCTION = """
    CREATE FUNCTION pg_temp.read_card() RETURNS text STABLE
      LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT number FROM public.cards); END'"""

EXPECTED_BY_QUERY = {
    "SELECT pg_temp.read_card()": "42501",
    "SELECT get_card()": "42501",
    "TABLE own_notes": [("own note",)],
}


def fetch_rows(connection: psycopg.Connection[Any], query: str, statement: str) -> Any:
    """Returns the rows of a cursor over query that is open during statement, or the SQLSTATE."""
    try:
        with connection.transaction():
            connection.execute(f"DECLARE open_cursor CURSOR FOR {query}")
            connection.execute(statement)
            return connection.execute("FETCH ALL open_cursor").fetchall()
    except (psycopg.errors.InsufficientPrivilege, psycopg.errors.FeatureNotSupported) as error:
        return error.sqlstate


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(SCHEMA)
        depot = cluster.open_connection(user="depot", password="depot")
        depot.execute(TEMPORARY_FUNCTION)
        statements = (["SELECT 1"] if options.control
                      else ["SELECT add_scan()", "SELECT catch_error()"])
        failures = [
            f"{query} during {statement}: expected {expected}, actual {actual}"
            for (query, expected), statement
            in itertools.product(EXPECTED_BY_QUERY.items(), statements)
            if (actual := fetch_rows(depot, query, statement)) not in (expected, "0A000")
        ]
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
