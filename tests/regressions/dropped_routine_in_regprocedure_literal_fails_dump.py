"""pg_dump and verify --tables failed after the drop of a routine that a regprocedure literal names.

A view or CHECK does not depend on such a routine, so DROP FUNCTION succeeds. Its name stays in the
definition, as it does in a row, but a new definition cannot name it.

--control keeps the routine.
"""
import argparse
import contextlib
import subprocess

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE FUNCTION scan() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE TABLE handlers (routine regprocedure CHECK (routine <> 'scan()'::regprocedure));
    CREATE VIEW scan_source AS SELECT pg_get_functiondef('scan()'::regprocedure)"""
FAILING_STATEMENTS = [
    "TABLE scan_source",
    "CREATE VIEW scan_name AS SELECT 'scan()'::regprocedure",
    "ALTER TABLE handlers ALTER routine SET DEFAULT 'scan()'",
    "ALTER TABLE handlers ADD CHECK (routine <> 'scan()'::regprocedure)",
    "CREATE INDEX ON handlers (routine) WHERE routine <> 'scan()'::regprocedure",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute("DROP FUNCTION scan")
            for statement in FAILING_STATEMENTS:
                with contextlib.suppress(psycopg.errors.UndefinedFunction):
                    connection.execute(statement)
                    raise BugFound(f"expected 42883 for {statement}, got no error")
        dump = subprocess.run(["pg_dump", cluster.dsns[0]], capture_output=True, text=True)
        verification = cluster.run_cli("cluster", "verify", "--tables", check=False)
    if dump.returncode or verification.returncode:
        raise BugFound(
            f"expected two exit codes of 0, got {dump.returncode} from pg_dump and "
            f"{verification.returncode} from verify: {dump.stderr[:80]!r}, "
            f"{verification.stdout[-200:]!r}")


run_reproduction(reproduce_bug)
