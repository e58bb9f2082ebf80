"""A salvage erases commits from its survivors, and only then finds that it cannot finish.

storage-1 and storage-7 of nine nodes hold every log and segment, and storage-1 is a copy from 15 s
earlier. `force-restart` fails. As docs/recovery.md advises, another disk is then brought back:
storage-4 and storage-7 together held every commit. --control omits the first `force-restart`.
"""
import argparse
import contextlib
import shutil
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import copy_directories, kill_named_nodes

WRITER_COUNT = 3
TOTAL_QUERY = "SELECT sum(total) FROM counters"


def run_updates(cluster: Cluster, duration_seconds: float) -> int:
    connections = [cluster.open_connection(index) for index in range(WRITER_COUNT)]
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        for connection in connections:
            connection.execute("UPDATE counters SET total = total + 1;"
                               "INSERT INTO scans VALUES (random(), repeat('x', 5000))")
        time.sleep(0.005)
    return connections[-1].execute(TOTAL_QUERY).fetchone()[0]


def salvage_cluster(cluster: Cluster) -> str:
    """Returns a description of the failure, or an empty string."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.run_cli("cluster", "start", check=False, timeout=5)
    time.sleep(3)
    message = "force-restart is still waiting after 15 s"
    with contextlib.suppress(subprocess.TimeoutExpired):
        message = cluster.run_cli("cluster", "force-restart", "--accept-data-loss", check=False,
                                  timeout=15).stdout.splitlines()[-1]
    if wait_until(lambda: all(node["state"] == "up" for node in cluster.get_nodes().values()), 15):
        return ""
    return f"{message}\n{cluster.run_cli('cluster', 'status', check=False).stdout}"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", WRITER_COUNT, "--storage-nodes", 9,
                       "--writer-threads", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE counters AS SELECT 0 AS total;"
                                          "CREATE TABLE scans (id float8 UNIQUE, note text)")
        # The logs are kept for this node, so that only the pages of storage-7 cannot go back.
        kill_named_nodes(cluster, "storage-8")
        run_updates(cluster, 2)
        copy_directories(cluster, ["storage-1"])
        expected_total = run_updates(cluster, 15)
        time.sleep(4)
        cluster.kill_nodes()
        shutil.rmtree(cluster.data_directory / "storage-1")
        (options.scratch_directory / "storage-1").rename(cluster.data_directory / "storage-1")
        (cluster.data_directory / "storage-4").rename(options.scratch_directory / "storage-4")
        lost_directories = [cluster.data_directory / f"storage-{number}"
                            for number in (2, 3, 4, 5, 6, 8, 9)]
        for directory in lost_directories:
            shutil.rmtree(directory, ignore_errors=True)
        if not options.control:
            if not (failure := salvage_cluster(cluster)):
                return
            print(f"first salvage: {failure}")
            cluster.kill_nodes()
            for directory in lost_directories:
                shutil.rmtree(directory)

        (options.scratch_directory / "storage-4").rename(cluster.data_directory / "storage-4")
        if failure := salvage_cluster(cluster):
            raise BugFound(f"expected a salvage from storage-1, -4 and -7, got: {failure}")
        (total,) = cluster.open_connection().execute(TOTAL_QUERY).fetchone()
        if total != expected_total:
            raise BugFound(f"expected the total {expected_total}, got {total}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
