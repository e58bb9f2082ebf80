"""A reload gets 40001, because queries make a writer merge the leaves that a DELETE has emptied.

The reload changes the schema, so it writes private pages. --control omits the queries.
Depends on timing.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

LOAD = "INSERT INTO tariffs SELECT id, repeat('x', 1000) FROM generate_series(1, 200) id"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        loader, reader = cluster.open_connection(), cluster.open_connection()
        loader.execute(f"CREATE TABLE tariffs (id int PRIMARY KEY, payload text); {LOAD}")
        loader.execute("DELETE FROM tariffs")
        try:
            with loader.transaction():
                loader.execute(f"CREATE TABLE imports (id int); {LOAD}")
                for _ in range(0 if options.control else 200):
                    reader.execute("TABLE tariffs")
                time.sleep(2)
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got 40001: {error}") from None


run_reproduction(reproduce_bug)
