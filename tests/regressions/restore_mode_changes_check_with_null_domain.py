"""A logical restore fails to validate a CHECK whose routine tests a value by a cast to a domain.

In restore mode every domain accepts NULL, also in a user's routine, so is_code(NULL) is true.
--control stores a value that is too short instead of NULL.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.repository import restore_cluster

SCHEMA = """
    CREATE DOMAIN code AS text NOT NULL CHECK (length(VALUE) = 3);
    CREATE FUNCTION is_code(candidate text) RETURNS bool LANGUAGE plpgsql AS
        'BEGIN PERFORM candidate::code; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END';
    CREATE TABLE rejected_codes (candidate text CHECK (NOT is_code(candidate)))"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(
            "INSERT INTO rejected_codes VALUES (%s)", ["a" if options.control else None])
        cluster.run_cli("backup", "--output", backup)
    with restore_cluster(options, "--input", backup, check=False) as (_, result):
        if result.returncode:
            raise BugFound(f"expected the exit code 0, got: {result.stdout.splitlines()[-2:]}")


run_reproduction(reproduce_bug)
