"""A role's own deferred trigger runs with a superuser's privileges (SEC15, SEC14, SEC8).

A deferred trigger runs as the role that is current when it fires, not as the role that queued it.
A role without privileges puts one on a temporary table, with a function in pg_temp that makes the
role a superuser. It fires in two ways:

- in a SECURITY DEFINER function that runs SET CONSTRAINTS ALL IMMEDIATE, although that function
  follows the manual's advice on search_path and REVOKE;
- at the COMMIT of a superuser's session, after SET ROLE and RESET ROLE.

PostgreSQL 18 gives 42501 in both cases. PostgreSQL 15 behaves like Quorate, but there the owner
need not be a superuser, and TEMPORARY can be revoked.

--control makes the trigger immediate.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE USER depot PASSWORD 'depot';
    CREATE FUNCTION check_order() RETURNS void SECURITY DEFINER SET search_path = public, pg_temp
      LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END';
    REVOKE EXECUTE ON FUNCTION check_order FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION check_order TO depot"""

QUEUE_TRIGGER = """
    CREATE FUNCTION pg_temp.promote_role() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN ALTER ROLE depot SUPERUSER; RETURN NULL; END';
    CREATE TEMP TABLE events (id int);
    CREATE CONSTRAINT TRIGGER promote AFTER INSERT ON events DEFERRABLE INITIALLY {mode}
      FOR EACH ROW EXECUTE FUNCTION pg_temp.promote_role();
    INSERT INTO events VALUES (1)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        superuser = cluster.open_connection()
        superuser.execute(SCHEMA)
        queue_trigger = QUEUE_TRIGGER.format(mode="IMMEDIATE" if options.control else "DEFERRED")
        cases = {
            "SECURITY DEFINER": (cluster.open_connection(user="depot", password="depot"),
                                 ["BEGIN", queue_trigger, "SELECT check_order()", "COMMIT"]),
            "SET ROLE": (cluster.open_connection(),
                         ["BEGIN", "SET ROLE depot", queue_trigger, "RESET ROLE", "COMMIT"]),
        }
        failed_cases = []
        for name, (connection, statements) in cases.items():
            with contextlib.suppress(psycopg.errors.InsufficientPrivilege), connection:
                for statement in statements:
                    connection.execute(statement)
            query = "SELECT FROM pg_roles WHERE rolname = 'depot' AND rolsuper"
            if superuser.execute(query).rowcount:
                failed_cases.append(name)
                superuser.execute("ALTER ROLE depot NOSUPERUSER")
        if failed_cases:
            raise BugFound(f"expected 42501, actual: depot became a superuser in {failed_cases}")


run_reproduction(reproduce_bug)
