"""Under READ COMMITTED, a cursor with a volatile call gets 40001 for a later commit (RD6, TXN19).

The cursor is declared before the first write, which is the manual's advice for busy rows. The
transaction writes only another table. Release 0.4.0 and PostgreSQL 15 return all rows and commit.

--control declares the function STABLE.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, scan_count int);
    INSERT INTO parcels SELECT generate_series(1, 5), 0;
    CREATE TABLE exports (label text);
    CREATE FUNCTION format_label(id int) RETURNS text {} LANGUAGE plpgsql
      AS $$BEGIN RETURN 'parcel ' || id; END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        exporter, scanner = cluster.open_connection(), cluster.open_connection()
        exporter.execute(SCHEMA.format("STABLE" if options.control else "VOLATILE"))
        exporter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        exporter.execute("DECLARE labels CURSOR FOR SELECT format_label(id) FROM parcels")
        try:
            while row := exporter.execute("FETCH labels").fetchone():
                exporter.execute("INSERT INTO exports VALUES (%s)", row)
                scanner.execute("UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 5")
            exporter.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected five rows and a commit, actual {error!r}") from error


run_reproduction(reproduce_bug)
