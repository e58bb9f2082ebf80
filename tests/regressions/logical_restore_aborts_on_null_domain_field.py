"""A logical backup did not restore if a composite value had NULL in a field of a NOT NULL domain.

A PL/pgSQL variable of the composite type keeps NULL in each field that the routine has not
assigned, and INSERT stores that value. The COPY of the restore checked the field, and ended
the whole restore.

--control assigns all fields.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from support.repository import restore_cluster

SCHEMA = """
    CREATE DOMAIN postal_code AS text NOT NULL;
    CREATE DOMAIN country AS text CHECK (VALUE IS NOT NULL);
    CREATE TYPE address AS (city text, code postal_code, country country);
    CREATE TABLE depots (id int PRIMARY KEY, location address)"""
INSERT = """
    DO $$ DECLARE location address;
    BEGIN location.city := 'Bremen'; {assignment} INSERT INTO depots VALUES (1, location); END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "database.backup"
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute(SCHEMA)
        assignment = "location := ('Bremen', '28195', 'DE');" if options.control else ""
        connection.execute(INSERT.format(assignment=assignment))
        expected_rows = connection.execute("TABLE depots").fetchall()
        source.run_cli("cluster", "verify", "--tables")
        source.run_cli("backup", "--output", backup_path)
    with restore_cluster(options, "--input", backup_path, check=False) as (target, result):
        if result.returncode:
            raise BugFound(f"expected the restore to exit with 0, got: {result.stdout[-300:]}")
        connection = target.open_connection()
        if (rows := connection.execute("TABLE depots").fetchall()) != expected_rows:
            raise BugFound(f"expected {expected_rows}, got {rows}")
        with contextlib.suppress(psycopg.errors.NotNullViolation):
            connection.execute("INSERT INTO depots VALUES (2, '(Kiel,,DE)')")
            raise BugFound("expected 23502 after the restore, got no error")


run_reproduction(reproduce_bug)
