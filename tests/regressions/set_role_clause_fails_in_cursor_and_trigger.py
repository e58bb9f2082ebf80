"""A function with a SET role clause gets 42501 in a buffered cursor or a deferred trigger (FN15).

The session is a superuser's, and no SECURITY DEFINER routine exists. Release 0.4.0 and
PostgreSQL 15 run both cases.

--control omits the clause.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE ROLE depot;
    CREATE TABLE scans (id int);
    CREATE TABLE charges (id int);
    GRANT INSERT ON charges TO depot;
    CREATE FUNCTION get_role() RETURNS text STABLE {0} LANGUAGE sql AS 'SELECT current_user::text';
    CREATE FUNCTION check_charge() RETURNS trigger {0} LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER check_charge AFTER INSERT ON charges INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION check_charge()"""

STATEMENTS_BY_CASE = {
    "cursor": ["BEGIN", "DECLARE roles CURSOR FOR SELECT get_role()",
               "INSERT INTO scans VALUES (1)", "FETCH ALL roles", "COMMIT"],
    "trigger": ["BEGIN", "SET LOCAL ROLE depot", "INSERT INTO charges VALUES (1)", "RESET ROLE",
                "COMMIT"],
}


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(
            SCHEMA.format("" if options.control else "SET role = depot"))
        failures = []
        for case, statements in STATEMENTS_BY_CASE.items():
            connection = cluster.open_connection()
            try:
                for statement in statements:
                    connection.execute(statement)
            except psycopg.errors.InsufficientPrivilege as error:
                failures.append(f"{case}: expected success of {statement}, actual {error!r}")
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
