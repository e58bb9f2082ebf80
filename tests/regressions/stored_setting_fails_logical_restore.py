"""BAK11: a stored setting other than search_path or TimeZone makes a restore reject valid rows.

The rows were written with the default settings. Only the superuser has another DateStyle and a
value for an application's setting, from ALTER ROLE. The restore validates the CHECK constraints
with those in every attempt, leaves them NOT VALID and exits with 1.

--control gives those settings to another role.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE ROLE auditor;
    CREATE TABLE imports (day text CHECK (day::date < '2026-02-01'));
    INSERT INTO imports VALUES ('01/13/2026');
    CREATE TABLE orders (
      tenant text CHECK (tenant = coalesce(current_setting('app.tenant', true), tenant)));
    INSERT INTO orders VALUES ('north');
    ALTER ROLE {0} SET DateStyle = 'ISO, DMY';
    ALTER ROLE {0} SET app.tenant = 'admin'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute(SCHEMA.format("auditor" if options.control else "quorate"))
        source.run_cli("backup", "--output", backup_path)
    with start_cluster(options, "--writers", 1, name="target", port_offset=100) as target:
        restore = target.run_cli("restore", "--input", backup_path, check=False)
    if restore.returncode:
        errors = [line.strip() for line in restore.stdout.splitlines() if "failed with" in line]
        raise BugFound(f"expected exit code 0, actual {restore.returncode}: {errors}")


run_reproduction(reproduce_bug)
