"""A logical restore rejects an index and a view that name each other in regclass literals.

It also rejects a routine whose parameter default calls that routine, as PostgreSQL's own dump does.
--control omits the statements that close the cycles.
"""
import argparse

from harness import PORT_RANGE_SIZE, BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int);
    CREATE VIEW index_ids AS SELECT 1 AS id;
    CREATE INDEX parcels_id ON parcels (id) WHERE id <> 'index_ids'::regclass::int;
    CREATE FUNCTION get_id(id int DEFAULT 0) RETURNS int LANGUAGE sql AS 'SELECT id'"""
CYCLES = """
    CREATE OR REPLACE VIEW index_ids AS SELECT 'parcels_id'::regclass::int AS id;
    CREATE OR REPLACE FUNCTION get_id(id int DEFAULT get_id(1)) RETURNS int LANGUAGE sql
        AS 'SELECT id'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute(SCHEMA if options.control else f"{SCHEMA};{CYCLES}")
        source.run_cli("backup", "--output", backup_path)
    with start_cluster(
        options, "--writers", 1, name="target", port_offset=PORT_RANGE_SIZE
    ) as target:
        result = target.run_cli("restore", "--input", backup_path, check=False)
    if "rows were restored, but" in result.stdout:
        raise BugFound("expected a complete restore, got rejected statements")
    result.check_returncode()


run_reproduction(reproduce_bug)
