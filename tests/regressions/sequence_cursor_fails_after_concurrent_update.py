"""Under READ COMMITTED, a cursor that calls nextval got 40001 for a later commit.

The cursor is declared before the first write, and the transaction writes only another table.
PostgreSQL 15 returns all rows and commits.

--control omits the nextval.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, scan_count int);
    INSERT INTO parcels SELECT generate_series(1, 5), 0;
    CREATE TABLE exports (label text);
    CREATE SEQUENCE labels"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        exporter, scanner = cluster.open_connection(), cluster.open_connection()
        exporter.execute(SCHEMA)
        label = "id" if options.control else "nextval('labels')"
        exporter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        exporter.execute(f"DECLARE labels CURSOR FOR SELECT {label} FROM parcels")
        try:
            while row := exporter.execute("FETCH labels").fetchone():
                exporter.execute("INSERT INTO exports VALUES (%s)", row)
                scanner.execute("UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 5")
            exporter.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected five rows and a commit, actual {error!r}") from error


run_reproduction(reproduce_bug)
