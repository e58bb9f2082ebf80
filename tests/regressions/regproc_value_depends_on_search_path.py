"""A regproc value names another routine in a session with another search_path.

A session with the path "billing, public" stores 'billing.get_rate'::regproc through a regprocedure.
A session with the default path resolves the stored value to public.get_rate.

--control writes the value with the default search_path.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE SCHEMA billing;
    CREATE FUNCTION billing.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 100';
    CREATE FUNCTION public.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 60';
    CREATE TABLE public.handlers (routine regproc)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute("SET search_path = billing, public")
        connection.execute("INSERT INTO handlers VALUES ('billing.get_rate()'::regprocedure)")
        connection.execute("""
            INSERT INTO handlers VALUES ('billing.get_rate'), ('billing.get_rate'::regproc::oid);
            CREATE VIEW public.default_handlers AS SELECT 'billing.get_rate'::regproc AS routine""")
        if not options.control:
            connection.execute("INSERT INTO handlers VALUES ('get_rate')")
            connection.execute("ALTER TABLE handlers ALTER routine SET DEFAULT 'get_rate'")
            names = connection.execute("SELECT DISTINCT routine::text FROM handlers").fetchall()
            if names != [("get_rate",)]:
                raise BugFound(f"expected the visible name get_rate, got {names}")
            connection.execute("RESET search_path; INSERT INTO handlers DEFAULT VALUES")
        connection.execute("INSERT INTO handlers TABLE default_handlers")
        rows = connection.execute(
            "SELECT DISTINCT prosrc FROM handlers JOIN pg_proc ON pg_proc.oid = routine::oid"
        ).fetchall()
    if rows != [("SELECT 100",)]:
        raise BugFound(f"expected the body of billing.get_rate, 'SELECT 100', got {rows}")


run_reproduction(reproduce_bug)
