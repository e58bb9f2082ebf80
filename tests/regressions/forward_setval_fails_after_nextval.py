"""setval to a constant beyond every reserved value gets 40001 after a nextval in the same block.

No statements overlap. The control omits the block's nextval.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        loader, application = cluster.open_connection(), cluster.open_connection()
        loader.execute("CREATE SEQUENCE ids")
        loader.execute("SELECT nextval('ids') FROM generate_series(1, 4)")
        application.execute("SELECT nextval('ids')")
        loader.execute("BEGIN")
        if not options.control:
            loader.execute("SELECT nextval('ids')")
        try:
            loader.execute("SELECT setval('ids', 100000)")
            loader.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected COMMIT, got 40001: {error.diag.message_primary}") from error


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
