"""An index on regprocedure::text changes the result of a query under another search_path.

The cast depends on the session's search_path, but still counts as immutable.

--control omits the index.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE SCHEMA billing;
    CREATE FUNCTION billing.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 100';
    CREATE TABLE handlers (routine regprocedure);
    INSERT INTO handlers VALUES ('billing.get_rate()')"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            try:
                connection.execute("CREATE INDEX ON handlers ((routine::text))")
            except psycopg.errors.InvalidObjectDefinition:
                return  # As in PostgreSQL.
        connection.execute("SET search_path = billing, public")
        signature = connection.execute("SELECT routine::text FROM handlers").fetchone()[0]
        row_count = connection.execute(
            f"SELECT count(*) FROM handlers WHERE routine::text = '{signature}'").fetchone()[0]
    if row_count != 1:
        raise BugFound(f"expected 1 row with the signature {signature}, got {row_count}")


run_reproduction(reproduce_bug)
