"""CLI11: the dump of a view that passes a partition's row as its parent's type did not load.

pg_dump writes ATTACH PARTITION after the views, and the view's text has no cast.

--control declares the function for the row type of the partition.
"""
import argparse
import subprocess

from harness import PORT_RANGE_SIZE, BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE scans (region int, label text) PARTITION BY LIST (region);
    CREATE TABLE north_scans PARTITION OF scans FOR VALUES IN (1);
    CREATE FUNCTION get_label({row_type}) RETURNS text LANGUAGE sql AS 'SELECT $1.label';
    CREATE FUNCTION list_scans() RETURNS SETOF north_scans LANGUAGE sql
        AS 'TABLE public.north_scans';
    CREATE VIEW labels AS SELECT get_label(scan) FROM list_scans() AS scan"""


def reproduce_bug(options: argparse.Namespace) -> None:
    dump_path = options.scratch_directory / "scans.dump"
    with (
        start_cluster(options, "--writers", 1) as source,
        start_cluster(
            options, "--writers", 1, name="target", port_offset=PORT_RANGE_SIZE) as target,
    ):
        source.open_connection().execute(
            SCHEMA.format(row_type="north_scans" if options.control else "scans"))
        subprocess.run(
            ["pg_dump", "-Fc", "-f", dump_path, source.dsns[0]],
            check=True, timeout=60)
        result = subprocess.run(
            ["pg_restore", "--no-owner", "-e", "-d", target.dsns[0], dump_path],
            capture_output=True, text=True, timeout=60)
    if result.returncode:
        raise BugFound(f"expected exit code 0, got {result.returncode}: {result.stderr[:300]}")


run_reproduction(reproduce_bug)
