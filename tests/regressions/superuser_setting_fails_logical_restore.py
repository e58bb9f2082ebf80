"""BAK11: a personal setting of the superuser makes a logical restore reject valid rows.

The applications use the default search_path and time zone. Only the superuser has others, from
ALTER ROLE. The restore validates the CHECK constraints with those, leaves them NOT VALID and exits
with 1. 4191b42a restores the same database.

--control gives those settings to another role.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE SCHEMA tools;
    CREATE ROLE auditor;
    CREATE TABLE hubs (id int PRIMARY KEY);
    INSERT INTO hubs VALUES (1);
    CREATE FUNCTION is_hub(hub_id int) RETURNS boolean STABLE LANGUAGE sql
      AS 'SELECT EXISTS (SELECT FROM hubs WHERE id = hub_id)';
    CREATE TABLE scans (hub_id int CHECK (is_hub(hub_id)), day date, scanned_at timestamptz,
      CHECK (day = scanned_at::date));
    INSERT INTO scans VALUES (1, '2026-01-01', '2026-01-01 01:00+00');
    ALTER ROLE {0} SET search_path = tools;
    ALTER ROLE {0} SET TimeZone = 'America/New_York'"""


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
