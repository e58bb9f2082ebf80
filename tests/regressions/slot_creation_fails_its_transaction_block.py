"""FEED7: a transaction block that creates the first test_decoding slot cannot write.

The creation is a schema change of every table, and follows the snapshot of the block. The block
gets 40001, but the slot exists, so a retry gets 42710. --control uses pgoutput.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    plugin_name = "pgoutput" if options.control else "test_decoding"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE consumers (slot_name text)")
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        try:
            connection.execute(f"SELECT pg_create_logical_replication_slot('s', '{plugin_name}')")
            connection.execute("INSERT INTO consumers VALUES ('s')")
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got {error.sqlstate}") from error


run_reproduction(reproduce_bug)
