"""DUR12, DUR14, P4: two running processes of one writer slot take the slot from each other forever.

writer-1 is paused, and a replacement process opens its slot on other ports, as on another machine.
Then the first process resumes. By "Commit logs" of docs/protocol.md, it may not depose a live
owner, so one of the two must keep committing. Instead each process replaces the other's
connections, every replacement ends the owner's lease, and the slot uses 10 to 25 epochs a second.

Trigger: the first process resumes. In the control, it stays paused.
"""
import argparse
import collections
import concurrent.futures
import os
import signal
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.replacement import can_connect, start_replacement

MEASUREMENT_SECONDS = 10
# A working writer commits about 400.
MIN_COMMIT_COUNT = 100


def insert_rows(dsn: str) -> collections.Counter[str]:
    outcomes: collections.Counter[str] = collections.Counter()
    connection = None
    deadline = time.monotonic() + MEASUREMENT_SECONDS
    while time.monotonic() < deadline:
        try:
            if connection is None or connection.closed:
                connection = psycopg.connect(dsn, autocommit=True, connect_timeout=2)
            connection.execute("INSERT INTO scans VALUES (1)")
            outcomes["committed"] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate or "no connection"] += 1
        time.sleep(0.02)
    return outcomes


def count_closed_epochs(cluster: Cluster) -> int:
    logs = cluster.data_directory.glob("logs/storage-*.log")
    return sum(path.read_text().count("log 0: closed at epoch") for path in logs)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute("CREATE TABLE scans (parcel_id int)")
        first_pid = cluster.get_nodes()["writer-1"]["pid"]
        os.kill(first_pid, signal.SIGSTOP)
        replacement, dsn = start_replacement(options, cluster)
        try:
            if not wait_until(lambda: can_connect(dsn), 20):
                raise RuntimeError("the replacement did not open the slot")
            if not options.control:
                os.kill(first_pid, signal.SIGCONT)
            time.sleep(5)
            initial_epoch_count = count_closed_epochs(cluster)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                first_outcomes, outcomes = pool.map(insert_rows, [cluster.dsns[0], dsn])
            epoch_count = count_closed_epochs(cluster) - initial_epoch_count
        finally:
            replacement.kill()
            replacement.wait()
    if (
        max(first_outcomes["committed"], outcomes["committed"]) < MIN_COMMIT_COUNT
        or epoch_count > 5
    ):
        raise BugFound(
            f"expected one process to keep its epoch and commit {MIN_COMMIT_COUNT} times in"
            f" {MEASUREMENT_SECONDS} s, actual {dict(first_outcomes)} on the first,"
            f" {dict(outcomes)} on the replacement, and {epoch_count} closed epochs"
        )


run_reproduction(reproduce_bug)
