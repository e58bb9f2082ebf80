"""OPS8: salvage is impossible if a survivor holds an entry whose dependency no survivor received.

Follows "Salvaging from one or two disks" in docs/recovery.md, with intact survivors, in two cases:
- Six nodes. The link between writer-1 and storage-1 is down when the other five nodes are lost.
- Nine nodes. storage-1 and storage-7 hold every log and segment, and storage-1 stops 1 s earlier.
`force-restart` refuses, and proposes to wipe or exclude the only survivor. --control omits the link
failure, and stops the writers before the storage nodes.
"""
import argparse
import contextlib
import shutil
import signal
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

WRITER_COUNT = 3
ROW_COUNT = 1000


def insert_rows(cluster: Cluster, writer_index: int) -> None:
    with contextlib.suppress(psycopg.Error), cluster.open_connection(writer_index) as connection:
        while True:
            connection.execute(f"INSERT INTO scans VALUES ({writer_index})")


def salvage_cluster(
    options: argparse.Namespace, node_count: int, survivors: list[str]
) -> str | None:
    """Returns a description of the failure, or None."""
    lost_nodes = [
        name
        for number in range(1, node_count + 1)
        if (name := f"storage-{number}") not in survivors
    ]
    with start_cluster(
        options,
        "--writers",
        WRITER_COUNT,
        "--storage-nodes",
        node_count,
        "--writer-threads",
        1,
        name=f"nodes-{node_count}",
    ) as cluster:
        cluster.open_connection().execute(
            f"CREATE TABLE parcels AS SELECT generate_series(1, {ROW_COUNT}) AS id;"
            "CREATE TABLE scans (writer integer)"
        )
        for writer_index in range(WRITER_COUNT):
            threading.Thread(target=insert_rows, args=(cluster, writer_index), daemon=True).start()
        time.sleep(1)
        if options.control:
            cluster.signal_nodes(
                signal.SIGKILL, *(f"writer-{index + 1}" for index in range(WRITER_COUNT))
            )
        elif len(survivors) == 1:
            cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", survivors[0])
        else:
            cluster.signal_nodes(signal.SIGKILL, survivors[0])
        time.sleep(1)
        cluster.signal_nodes(signal.SIGKILL, *lost_nodes)
        time.sleep(0.5)
        cluster.kill_nodes()
        for name in lost_nodes:
            shutil.rmtree(cluster.data_directory / name)

        cluster.run_cli("cluster", "start", check=False)
        for _ in range(3):
            result = cluster.run_cli("cluster", "force-restart", "--accept-data-loss", check=False)
            if result.returncode == 0:
                break
            time.sleep(1)
        else:
            return f"with {survivors} of {node_count} nodes: {result.stdout.strip()}"
        if not wait_until(
            lambda: all(node["state"] == "up" for node in cluster.get_nodes().values()), 30
        ):
            return f"with {survivors} of {node_count} nodes: not every node is up after 30 s"
        (row_count,) = cluster.open_connection().execute("SELECT count(*) FROM parcels").fetchone()
        return (
            None
            if row_count == ROW_COUNT
            else f"parcels has {row_count} rows, expected {ROW_COUNT}"
        )


def reproduce_bug(options: argparse.Namespace) -> None:
    results = [
        salvage_cluster(options, 6, ["storage-1"]),
        salvage_cluster(options, 9, ["storage-1", "storage-7"]),
    ]
    if any(results):
        raise BugFound(
            "expected a salvage that loses only the latest commits; "
            + "; ".join(filter(None, results))
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
