"""Nodes that have a WAL but no pages make a replaced survivor erase the only pages.

storage-1 dies and storage-7 replaces it. All other nodes later lose pages/, and every node starts,
as in step 2 of a salvage. The salvage from storage-1 alone ("Survivors that had been replaced",
step 3) must then return its rows. --control deletes the whole directories instead of pages/.
"""
import argparse
import contextlib
import shutil
import signal
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import ROW_COUNT, check_salvage

OTHER_NODES = [f"storage-{number}" for number in range(2, 8)]


def start_all_nodes(cluster: Cluster) -> None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.run_cli("cluster", "start", check=False, timeout=8)


def check_quarantine_is_reported(cluster: Cluster) -> None:
    if not wait_until(lambda: cluster.get_nodes()["storage-1"].get("quarantine"), 60):
        raise BugFound("expected a quarantined snapshot on storage-1 within 60 s")
    survivor = cluster.get_nodes()["storage-1"]
    if (snapshot_count := survivor["metrics"]["quarantined_snapshots"]) != 1:
        raise BugFound(f"expected quarantined_snapshots 1, got {snapshot_count}")
    expected_path = f"quarantine/{survivor['quarantine'][0]}"
    for command in ("status", "force-restart"):
        output = cluster.run_cli("cluster", command, check=False).stdout
        if expected_path not in output:
            raise BugFound(f"expected {expected_path} in the output of {command}, got {output!r}")


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 1, "--storage-nodes", 7, "--replace-after-s", 3]
    with start_cluster(options, *arguments) as cluster:
        cluster.run_cli("cluster", "drain", "storage-7")
        connection = cluster.open_connection()
        connection.execute(f"CREATE TABLE parcels AS SELECT generate_series(1, {ROW_COUNT}) AS id")
        # The logs are truncated after a checkpoint.
        time.sleep(12)
        cluster.signal_nodes(signal.SIGKILL, "storage-1")
        time.sleep(4)
        cluster.run_cli("cluster", "drain", "storage-7", "--cancel")
        if not wait_until(lambda: cluster.get_nodes()["storage-1"]["replicas"] == 0, 30):
            raise RuntimeError("storage-1 is not replaced after 30 s")
        time.sleep(8)
        cluster.run_cli("cluster", "stop")
        for name in OTHER_NODES:
            shutil.rmtree(cluster.data_directory / name / ("" if options.control else "pages"))
        start_all_nodes(cluster)
        time.sleep(8)
        if not options.control:
            check_quarantine_is_reported(cluster)
        check_salvage(cluster)


run_reproduction(reproduce_bug)
