"""EXECUTE aborts the writer if an argument calls a function that reads a table (FN10, TXN11, P4).

The prepared query reads a table and calls nextval, and EXECUTE is sent alone in autocommit mode.
The writer fails CHECK(!state_.is_single_query || !has_read_tables), and all its sessions end. A
role needs only the privileges of that query. 0A000 is an acceptable result.

--control passes the function's value as a constant.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, code text);
    INSERT INTO depots VALUES (1, 'HAM');
    CREATE SEQUENCE label_numbers;
    CREATE FUNCTION get_depot_id(text) RETURNS int STABLE LANGUAGE sql
      AS 'SELECT id FROM depots WHERE code = $1'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection, bystander = cluster.open_connection(), cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute("PREPARE make_label(int) AS"
                           " SELECT code || nextval('label_numbers') FROM depots WHERE id = $1")
        argument = "1" if options.control else "get_depot_id('HAM')"
        try:
            actual = connection.execute(f"EXECUTE make_label({argument})").fetchall()
        except psycopg.errors.FeatureNotSupported:
            return
        except psycopg.OperationalError as error:
            try:
                bystander.execute("SELECT 1")
            except psycopg.OperationalError:
                raise BugFound("expected [('HAM1',)], actual: the writer has ended") from error
            raise
        if actual != [("HAM1",)]:
            raise BugFound(f"expected [('HAM1',)], actual {actual}")


run_reproduction(reproduce_bug)
