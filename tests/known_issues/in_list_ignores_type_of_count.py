"""count(*) takes no part in choosing the type of an IN list, unlike in PostgreSQL.

--control uses a constant instead.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        element = "1" if options.control else "count(*)"
        row = connection.execute(f"SELECT 0.1::real IN ({element} / 10.0, 7)").fetchone()
        if row != (True,):
            raise BugFound(f"expected true, got {row}")


run_reproduction(reproduce_bug)
