"""A query that runs while its writer catches up after a pause of 20 s gets 72000.

A transaction on writer-1 is 3 s old when writer-1 is paused for 20 s. Meanwhile writer-2 keeps
updating a counter, and the transaction's client sends a query for it.

Expected: the value at the snapshot (RD5). --control sends the query 4 s after the pause instead.
"""
import argparse
import contextlib
import os
import signal
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

PAUSE_SECONDS = 20
CLIENT_COUNT = 16


def update_counter(cluster: Cluster) -> None:
    with contextlib.suppress(psycopg.Error), cluster.open_connection(1) as connection:
        while True:
            connection.execute("UPDATE counters SET total = total + 1")


def read_counter(connection: psycopg.Connection) -> object:
    try:
        return connection.execute("SELECT total FROM counters").fetchone()[0]
    except psycopg.errors.SnapshotTooOld as error:
        connection.execute("ROLLBACK TO before_read")
        return error.sqlstate


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        cluster.open_connection(1).execute(
            "CREATE TABLE counters (total int); INSERT INTO counters VALUES (0)")
        reader = cluster.open_connection(0)
        reader.execute("BEGIN READ ONLY; SELECT 1; SAVEPOINT before_read")
        for _ in range(CLIENT_COUNT):
            threading.Thread(target=update_counter, args=(cluster,), daemon=True).start()
        time.sleep(3)
        pid = cluster.get_nodes()["writer-1"]["pid"]
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(PAUSE_SECONDS, os.kill, (pid, signal.SIGCONT)).start()
        time.sleep(PAUSE_SECONDS + 4 if options.control else 1)
        actual = read_counter(reader)
        if actual != 0:
            time.sleep(4)
            raise BugFound(f"expected total = 0, got {actual}; the same snapshot read "
                           f"{read_counter(reader)} 4 s later")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
