"""TXN8: a SERIALIZABLE transaction loses to the creation of an unrelated table.

It is the first on its writer after a schema change, so it loads the catalog, and validates those
reads. --control lets an earlier query load the catalog.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection, migrator = cluster.open_connection(0), cluster.open_connection(1)
        migrator.execute("CREATE TABLE orders (id int PRIMARY KEY)")
        if options.control:
            connection.execute("SELECT FROM orders")
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        connection.execute("INSERT INTO orders VALUES (1)")
        migrator.execute("CREATE TABLE unrelated (id int)")
        try:
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got 40001: {error.diag.message_primary}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
