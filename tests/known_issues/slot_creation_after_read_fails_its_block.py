"""FEED7: a REPEATABLE READ block that reads a table, and then creates the first test_decoding
slot, cannot write.

The block must keep its snapshot, which precedes that schema change. It gets 40001, but the slot
exists. --control uses pgoutput.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    plugin_name = "pgoutput" if options.control else "test_decoding"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE consumers (slot_name text)")
        try:
            with connection.transaction():
                connection.execute("TABLE consumers")
                connection.execute(
                    "SELECT pg_create_logical_replication_slot('s', %s)", [plugin_name])
                connection.execute("INSERT INTO consumers VALUES ('s')")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound("expected a commit, got 40001") from error


run_reproduction(reproduce_bug)
