"""TXN16: a batch of queries that asks for its transaction id gets 40001 on a lagging writer.

The batch writes and locks no row. --control omits txid_current().
"""
import argparse
import os
import signal
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        reader, updater = cluster.open_connection(0), cluster.open_connection(1)
        reader.execute("CREATE TABLE counters AS SELECT 0 AS n")
        pid = cluster.get_nodes()["writer-1"]["pid"]
        batch = f"SELECT {1 if options.control else 'txid_current()'}; TABLE counters"
        for attempt_index in range(1200):
            os.kill(pid, signal.SIGSTOP)
            timer = threading.Timer(0.02, os.kill, (pid, signal.SIGCONT))
            timer.start()
            updater.execute("UPDATE counters SET n = n + 1")
            try:
                reader.execute(batch)
            except psycopg.errors.SerializationFailure:
                raise BugFound(f"expected rows, got 40001 in attempt {attempt_index}")
            timer.join()


run_reproduction(reproduce_bug)
