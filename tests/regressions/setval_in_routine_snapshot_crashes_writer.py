"""A setval below a STABLE function ended the writer, if the session has a temporary table.

A READ COMMITTED block runs a query that calls nextval and a STABLE function. That calls a VOLATILE
function, which resynchronizes a sequence with its table. The writer aborted with std::bad_cast.

Trigger: the session has created a temporary table, which the block does not use.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (id serial PRIMARY KEY);
CREATE SEQUENCE batch_numbers;
INSERT INTO parcels VALUES (10);
CREATE FUNCTION synchronize_ids() RETURNS bigint LANGUAGE sql AS
  $$SELECT setval('parcels_id_seq', max(id)) FROM parcels$$;
CREATE FUNCTION get_last_id() RETURNS bigint STABLE LANGUAGE plpgsql AS
  $$BEGIN RETURN synchronize_ids(); END$$
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection, bystander = cluster.open_connection(), cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute("CREATE TEMPORARY TABLE scratch (id int)")
        try:
            connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            rows = connection.execute("SELECT nextval('batch_numbers'), get_last_id()").fetchall()
            connection.execute("COMMIT")
        except psycopg.OperationalError:
            try:
                bystander.execute("SELECT 1")
            except psycopg.OperationalError:
                log = (cluster.data_directory / "logs" / "writer-1.log").read_text()
                raise BugFound(f"expected [(1, 10)], actual writer exit: {log[-100:]!r}") from None
            raise
        if rows != [(1, 10)]:
            raise BugFound(f"expected [(1, 10)], actual {rows}")


run_reproduction(reproduce_bug)
