"""CLI11: pg_dump fails with 0A000 on a grouped NATURAL JOIN beside a join with column aliases.

A table has gained a column, which shifts those aliases. A subquery would hide it, but has no
primary key for GROUP BY. --control omits the new column.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE hubs (id int PRIMARY KEY, city text);
    CREATE TABLE parcels (id int, weight int);
    CREATE VIEW loads AS
        SELECT city, (SELECT max(kg) FROM (hubs NATURAL JOIN parcels) AS j (id, town, kg))
        FROM hubs NATURAL JOIN parcels GROUP BY hubs.id"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute("ALTER TABLE hubs ADD weight int")
        result = subprocess.run(["pg_dump", cluster.dsns[0]], capture_output=True, text=True)
    if "dumping view" in result.stderr:
        raise BugFound(f"expected a dump, got {result.stderr}")
    result.check_returncode()


run_reproduction(reproduce_bug)
