"""EXISTS with LIMIT 1 does not become a join, and so scans its table for each outer row.

--control omits the LIMIT.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int); CREATE TABLE scans (parcel_id int)")
        limit = "" if options.control else "LIMIT 1"
        plan = connection.execute(
            "EXPLAIN SELECT id FROM parcels"
            f" WHERE NOT EXISTS (SELECT FROM scans WHERE parcel_id = id {limit})"
        ).fetchall()
        if not any("Join" in line for (line,) in plan):
            raise BugFound(f"expected a join, got {plan}")


run_reproduction(reproduce_bug)
