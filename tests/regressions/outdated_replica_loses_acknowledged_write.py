"""One replica that silently lost a table file serves an old page, and a write on it is lost.

The loss is simulated: the record of one checkpoint's table file is cut out of the RocksDB
manifest of storage-1. That file holds both a page version and its directory entry.
A writer with an empty cache then increments the rows.

Expected: after acknowledged increments of 10 and 1, every counter is 11 (P1, DUR1, RD1).
--control leaves the manifest unchanged.
"""
import argparse
import signal
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster

CHECKPOINT_SECONDS = 5


def kill_nodes(cluster: Cluster, *names: str) -> None:
    cluster.signal_nodes(signal.SIGKILL, *names)
    time.sleep(1)


def reproduce_bug(options: argparse.Namespace) -> None:
    # With 1,024 segments, one pass of the background comparison takes 100 s.
    with start_cluster(options, "--writers", 2, "--zone-rtt-ms", 2, "--segments", 1024) as cluster:
        connection = cluster.open_connection(1)
        connection.execute(
            "CREATE TABLE counters (id int PRIMARY KEY, total int, note text);"
            "INSERT INTO counters SELECT id, 0, repeat('x', 1900) FROM generate_series(1, 80) id;"
            "CREATE TABLE scans (id int)")
        time.sleep(CHECKPOINT_SECONDS)
        manifest = max((cluster.data_directory / "storage-1/pages").glob("MANIFEST-*"))
        start_offset = manifest.stat().st_size
        connection.execute("UPDATE counters SET total = total + 10")
        time.sleep(CHECKPOINT_SECONDS)
        end_offset = manifest.stat().st_size
        for _ in range(2):
            connection.execute("INSERT INTO scans VALUES (1)")
            time.sleep(CHECKPOINT_SECONDS)
        kill_nodes(cluster, "storage-1")
        if not options.control:
            contents = manifest.read_bytes()
            manifest.write_bytes(contents[:start_offset] + contents[end_offset:])
        cluster.run_cli("cluster", "start")
        time.sleep(1)
        returned = min(cluster.open_connection(0).execute(
            "UPDATE counters SET total = total + 1 RETURNING total"))[0]
        time.sleep(1)
        state = cluster.get_nodes()["writer-2"]["state"]
        kill_nodes(cluster, "writer-2")
        cluster.run_cli("cluster", "start")
        stored = min(cluster.open_connection(1).execute("SELECT total FROM counters"))[0]
        if (returned, stored) != (11, 11):
            raise BugFound(f"expected 11; the UPDATE on writer-1 returned {returned}, writer-2 "
                           f"was then {state}, and after its restart it reads {stored}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
