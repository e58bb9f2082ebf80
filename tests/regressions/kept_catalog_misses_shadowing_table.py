"""TXN19: after a write under READ COMMITTED, COPY and a stable function use a table whose name now
belongs to another, earlier in search_path. PostgreSQL 15 uses the new one; 40001 is acceptable too.
--control creates the new table before the first write.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE SCHEMA tenant; CREATE TABLE events (id int); CREATE TABLE rates AS SELECT 1 cents;
CREATE FUNCTION get_rate() RETURNS int STABLE LANGUAGE plpgsql AS
'BEGIN RETURN (SELECT max(cents) FROM rates); END'"""
SHADOW_TABLE = "CREATE TABLE tenant.rates AS SELECT 2 cents"


def call_function(connection: psycopg.Connection) -> bool:
    return connection.execute("SELECT get_rate()").fetchone() == (2,)


def copy_out(connection: psycopg.Connection) -> bool:
    with connection.cursor().copy("COPY rates TO STDOUT") as copy:
        return list(copy.rows()) == [("2",)]


def copy_in(connection: psycopg.Connection) -> bool:
    with connection.cursor().copy("COPY rates FROM STDIN") as copy:
        copy.write("3\n")
    connection.execute("COMMIT")
    return connection.execute("TABLE public.rates").fetchall() == [(1,)]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        migration = cluster.open_connection(1)
        migration.execute(SETUP)
        worker = cluster.open_connection(0, options="-c search_path=tenant,public")
        for uses_new_table in (call_function, copy_out, copy_in):
            if options.control:
                migration.execute(SHADOW_TABLE)
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute("INSERT INTO events VALUES (1)")
            if not options.control:
                migration.execute(SHADOW_TABLE)
            try:
                if not uses_new_table(worker):
                    failures.append(uses_new_table.__name__)
            except psycopg.errors.SerializationFailure:
                if options.control:
                    raise
            worker.execute("ROLLBACK")
            migration.execute("DROP TABLE tenant.rates")
    if failures:
        raise BugFound(f"expected the new table or 40001, got the old one in {failures}")


run_reproduction(reproduce_bug)
