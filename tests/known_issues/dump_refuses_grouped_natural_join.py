"""CLI11: pg_dump fails with 0A000 on a view with NATURAL JOIN that groups by a primary key.

The key's table has gained a column of the other one. The dump hides a new column with a subquery,
which has no primary key. --control adds a column with another name.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE hubs (id int PRIMARY KEY, city text);
    CREATE TABLE parcels (id int, weight int);
    CREATE VIEW loads AS SELECT city, count(*) FROM hubs NATURAL JOIN parcels GROUP BY hubs.id;
    ALTER TABLE hubs ADD {name} int"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(
            SCHEMA.format(name="area" if options.control else "weight"))
        result = subprocess.run(["pg_dump", cluster.dsns[0]], capture_output=True, text=True)
    if "dumping view" in result.stderr:
        raise BugFound(f"expected a dump, got {result.stderr}")
    result.check_returncode()


run_reproduction(reproduce_bug)
