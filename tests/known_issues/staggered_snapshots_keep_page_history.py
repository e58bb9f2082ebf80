"""Snapshots that start a few seconds apart keep the whole history of a hot page.

Clients update one row of 2 KB up to 2,000 times per second. After every 3,000 updates, another
read-only transaction starts and stays open, 30 in all. No fault is injected. Needs 7 GB of memory.

Expected: a storage node stays below 1,200 MiB for this database of one row.
--control starts the 30 transactions one update apart.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.memory import get_memory_mib

UPDATE = "UPDATE inventory SET counter = counter + 1, state = repeat(md5(counter::text), 60)"
CLIENT_COUNT = 16
UPDATES_PER_SECOND = 2000
SNAPSHOT_COUNT = 30
UPDATES_PER_SNAPSHOT = 3000
MAX_MEMORY_MIB = 1200


def update_row(cluster: Cluster) -> None:
    with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
        next_time = time.monotonic()
        while True:
            connection.execute(UPDATE)
            next_time += CLIENT_COUNT / UPDATES_PER_SECOND
            time.sleep(max(0, next_time - time.monotonic()))


def read_counter(connection: psycopg.Connection) -> int:
    return connection.execute("SELECT counter FROM inventory").fetchone()[0]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE inventory (counter bigint, state text)")
        connection.execute("INSERT INTO inventory VALUES (0, '')")
        pids = [node["pid"] for node in cluster.get_nodes().values() if node["role"] == "storage"]
        readers = [cluster.open_connection() for _ in range(SNAPSHOT_COUNT)]
        for reader in readers:
            reader.execute("BEGIN READ ONLY")
            if options.control:
                read_counter(reader)
                connection.execute(UPDATE)
        for _ in range(CLIENT_COUNT):
            threading.Thread(target=update_row, args=(cluster,), daemon=True).start()
        for count, reader in enumerate(readers, 1):
            read_counter(reader)
            if not wait_until(lambda: read_counter(connection) > count * UPDATES_PER_SNAPSHOT, 60):
                raise RuntimeError(f"fewer than {UPDATES_PER_SNAPSHOT} updates in 60 s")
            peaks = [get_memory_mib(pid, "VmHWM") for pid in pids]
            report = f"peak memory after {read_counter(connection)} updates: {peaks} MiB"
            if max(peaks) > MAX_MEMORY_MIB:
                raise BugFound(f"expected at most {MAX_MEMORY_MIB} MiB with {count} snapshots; "
                               f"{report}")
        print(report)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
