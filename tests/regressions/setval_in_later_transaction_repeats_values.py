"""A block reservation whose nextval and setval are separate transactions repeats values.

The control uses CACHE 1.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

GENERATE_VALUES = "SELECT nextval('ids') FROM generate_series(1, 100)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        loader, application = cluster.open_connection(), cluster.open_connection()
        loader.execute("CREATE SEQUENCE ids" + (" CACHE 1" if options.control else ""))
        loader.execute("SELECT nextval('ids'), nextval('ids')")
        values = set(application.execute(GENERATE_VALUES))
        loader.execute("SELECT nextval('ids')")
        loader.execute("SELECT setval('ids', currval('ids') + 9)")
        repeated_values = values & set(application.execute(GENERATE_VALUES))
        if repeated_values:
            raise BugFound(f"expected unique values, got {len(repeated_values)} repeated ones")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
