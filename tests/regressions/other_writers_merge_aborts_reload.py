"""A large reload gets 40001, because another writer merges the leaves that a DELETE has emptied.

The merges follow the DELETE after 10 s, while the reload is open. --control sends the DELETE to
the writer of the reload, which postpones them.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

LOAD = "INSERT INTO tariffs SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) id"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        loader = cluster.open_connection(0)
        loader.execute(f"CREATE TABLE tariffs (id int PRIMARY KEY, payload text); {LOAD}")
        cluster.open_connection(0 if options.control else 1).execute("DELETE FROM tariffs")
        loader.execute(f"BEGIN; {LOAD}")
        time.sleep(13)
        try:
            loader.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got 40001: {error}") from None


run_reproduction(reproduce_bug)
