"""pg_dump fails on a view with ONLY (table) NATURAL JOIN after an ADD COLUMN.

--control omits the parentheses.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    source = "ONLY parcels" if options.control else "ONLY (parcels)"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(f"""
            CREATE TABLE parcels (id int); CREATE TABLE labels (id int, note text);
            CREATE VIEW labeled AS SELECT * FROM {source} NATURAL JOIN labels;
            ALTER TABLE parcels ADD note text""")
        dump = subprocess.run(
            ["pg_dump", cluster.dsns[0]], capture_output=True, text=True, timeout=60
        )
    if dump.returncode:
        raise BugFound(f"expected a dump, actual {dump.stderr.splitlines()[0]}")


run_reproduction(reproduce_bug)
