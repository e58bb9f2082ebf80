"""RD5: an open snapshot of a paused writer is collected while another process holds its slot.

A read-only transaction is open on writer-1, which is paused for about 20 s. writer-2 keeps updating
a table that the transaction has not read yet. After the pause, the transaction must read that table
as of its snapshot. It gets 72000.

Trigger: a replacement process of writer-1 runs during the pause. The control omits it.
"""
import argparse
import os
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.replacement import can_connect, start_replacement

UPDATE_SECONDS = 20


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        author = cluster.open_connection(1)
        author.execute("CREATE TABLE depots AS SELECT 1 AS id")
        author.execute(
            "CREATE TABLE hubs AS SELECT 0 AS parcel_count FROM generate_series(1, 2000)"
        )
        reader = cluster.open_connection(0)
        reader.execute("BEGIN READ ONLY; SELECT * FROM depots")
        time.sleep(2)
        first_pid = cluster.get_nodes()["writer-1"]["pid"]
        os.kill(first_pid, signal.SIGSTOP)
        replacement = None
        try:
            if not options.control:
                replacement, dsn = start_replacement(options, cluster)
                if not wait_until(lambda: can_connect(dsn), 20):
                    raise RuntimeError("the replacement did not open the slot")
            deadline = time.monotonic() + UPDATE_SECONDS
            while time.monotonic() < deadline:
                author.execute("UPDATE hubs SET parcel_count = parcel_count + 1")
        finally:
            if replacement:
                replacement.kill()
                replacement.wait()
        os.kill(first_pid, signal.SIGCONT)
        if not wait_until(lambda: can_connect(cluster.dsns[0]), 20):
            raise RuntimeError("the first process did not regain the slot")
        try:
            actual = reader.execute("SELECT sum(parcel_count) FROM hubs").fetchone()[0]
        except psycopg.Error as error:
            actual = f"error {error.sqlstate}"
    if actual != 0:
        raise BugFound(f"expected the snapshot's sum 0, actual {actual}")


run_reproduction(reproduce_bug)
