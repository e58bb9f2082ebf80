"""A lookup in a view by a routine's result now scans the whole view for each outer row (SQL16).

200 lookups by primary key in a view of 300,000 rows take 3 ms in release 0.4.0. Since the fix of
SEC-6 they exceed a statement_timeout of 5 s, also for a superuser and an IMMUTABLE function.

--control reads the table instead of the view.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, state text);
    CREATE VIEW active_parcels AS SELECT * FROM parcels WHERE state <> 'deleted';
    CREATE TABLE scans (barcode int);
    INSERT INTO scans SELECT generate_series(1, 200);
    CREATE FUNCTION decode_barcode(barcode int) RETURNS int IMMUTABLE
      LANGUAGE sql AS 'SELECT barcode + 1'"""

QUERIES = [
    "SELECT count(*) FROM scans JOIN {} ON id = decode_barcode(barcode)",
    "SELECT count((SELECT state FROM {} WHERE id = decode_barcode(barcode))) FROM scans",
    # The routine is not in the condition.
    "SELECT decode_barcode(1), count((SELECT state FROM {} WHERE id = (SELECT barcode + 1)))"
    " FROM scans",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute("INSERT INTO parcels SELECT generate_series(1, 300000), 'sorted'")
        connection.execute("SET statement_timeout = '5s'")
        failures = []
        for template in QUERIES:
            query = template.format("parcels" if options.control else "active_parcels")
            try:
                connection.execute(query)
            except psycopg.errors.QueryCanceled:
                failures.append(f"{query}: expected milliseconds, actual 57014 after 5 s")
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
