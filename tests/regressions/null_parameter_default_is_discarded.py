"""FN10, BAK11, CLI11: a routine's parameter loses `DEFAULT NULL`, and its backup does not restore.

CREATE FUNCTION succeeds, but a call that omits the argument fails or runs another overload. After a
parameter with a default, the logical backup and pg_dump hold a definition that is rejected.
--control writes NULL::int, which is kept.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    null = "NULL::int" if options.control else "NULL"
    backup_file = options.scratch_directory / "database.backup"
    failures = []
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE FUNCTION get_rate(zone int DEFAULT 1, weight int DEFAULT {null}) RETURNS int
              LANGUAGE sql AS 'SELECT zone * coalesce(weight, 10)';
            CREATE FUNCTION get_fee(amount numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
            CREATE FUNCTION get_fee(parcel int, depot int DEFAULT {null}) RETURNS int
              LANGUAGE sql AS 'SELECT 2'""")
        for call, expected in [("get_rate(2)", 20), ("get_fee(7)", 2)]:
            try:
                actual = connection.execute(f"SELECT {call}").fetchone()[0]
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual != expected:
                failures.append(f"{call}: expected {expected}, got {actual}")
        cluster.run_cli("backup", "--output", backup_file)
    with restore_cluster(options, "--input", backup_file, check=False) as (_, result):
        if result.returncode:
            causes = [line.strip() for line in result.stdout.splitlines() if "failed with" in line]
            failures.append(f"restore: expected exit code 0, got {result.returncode}: {causes}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
