"""A snapshot that was taken less than 1 s before a partition is collected after one minute.

A transaction on writer-1 runs its first query, and writer-1 is then partitioned for 70 s, while
writer-2 keeps updating a row. After the partition, the transaction reads that row.

Expected: the value at its snapshot. --control takes the snapshot 2 s before the partition.
"""
import argparse
import contextlib
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster, wait_until

PARTITION_SECONDS = 70


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--cache-mb", 32) as cluster:
        reader, updater = cluster.open_connection(0), cluster.open_connection(1)
        updater.execute("CREATE TABLE counters (total int); INSERT INTO counters VALUES (0)")
        reader.execute("BEGIN READ ONLY; SELECT 1")
        time.sleep(2 if options.control else 0)
        cluster.run_cli("cluster", "fault", "partition", "writer-1")
        deadline = time.monotonic() + PARTITION_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.OperationalError):
                updater.execute("UPDATE counters SET total = total + 1")
            time.sleep(0.005)
        cluster.run_cli("cluster", "fault", "heal")
        wait_until(lambda: cluster.get_nodes()["writer-1"]["state"] == "up", 60)
        try:
            total = reader.execute("SELECT total FROM counters").fetchone()[0]
        except psycopg.errors.SnapshotTooOld as error:
            raise BugFound(f"expected total = 0; actual {error.sqlstate} {error}")
        if total != 0:
            raise RuntimeError(f"expected total = 0; actual {total}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
