"""FEED7: a statement that creates the first test_decoding slot and records its LSN always fails.

No other session is open. The statement gets 40001 with "Nothing was written. Retry the
transaction", but the slot exists, so the retry gets 42710. --control uses pgoutput.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    plugin_name = "pgoutput" if options.control else "test_decoding"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE consumers (slot_name text, start_lsn text)")
        sqlstates = []
        for _ in range(2):
            try:
                connection.execute(
                    "INSERT INTO consumers SELECT slot_name, lsn::text"
                    f" FROM pg_create_logical_replication_slot('s', '{plugin_name}')")
                return
            except psycopg.Error as error:
                sqlstates.append(error.sqlstate)
        raise BugFound(f"expected the INSERT or its retry to succeed, got {sqlstates}")


run_reproduction(reproduce_bug)
