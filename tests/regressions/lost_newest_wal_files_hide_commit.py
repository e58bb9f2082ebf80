"""DUR3: beyond the fault limit, the loss of each node's newest WAL file was not reported.

The nodes start a second WAL file, store a commit in it, and are killed before a checkpoint has it.
That file is then deleted on all six disks. Expected: every row, or a refusal.
--control deletes it on three disks.
"""
import argparse
import os
import signal

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import get_row_count, start_named_nodes

NODE_NAMES = [f"storage-{number}" for number in range(1, 7)]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        pids = [node["pid"] for node in cluster.get_nodes().values()]
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (label bytea)")
        wal_directories = [cluster.data_directory / name / "wal" for name in NODE_NAMES]
        expected_count = 0
        while any(len(list(directory.glob("wal-*"))) < 2 for directory in wal_directories):
            connection.execute("INSERT INTO parcels VALUES (%s)", [os.urandom(200_000)])
            expected_count += 1
        connection.execute("INSERT INTO parcels VALUES ('')")
        expected_count += 1
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        cluster.kill_nodes()

        for directory in wal_directories[:3 if options.control else 6]:
            min(directory.glob("wal-*"), key=os.path.getsize).unlink()
        start_named_nodes(cluster, "writer-1", *NODE_NAMES)
        wait_until(lambda: isinstance(get_row_count(cluster), int), 20)
        if isinstance(actual := get_row_count(cluster), int) and actual != expected_count:
            raise BugFound(f"expected {expected_count} rows or a refusal, actual {actual}")


run_reproduction(reproduce_bug)
