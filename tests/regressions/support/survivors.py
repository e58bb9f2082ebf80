"""Prepares the disks of a salvage."""
import argparse
import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

from harness import BugFound, Cluster, start_cluster, wait_until

# Of nine nodes, these hold every log and segment.
SURVIVORS = ("storage-1", "storage-7")
REFUSAL = "cannot go back"


def stop_and_restart_peer(cluster: Cluster) -> None:
    """The new process of the second survivor does not know when the first fell silent."""
    stopped_name, peer_name = SURVIVORS
    cluster.signal_nodes(signal.SIGKILL, *SURVIVORS)
    wait_until(lambda: not any(cluster.get_nodes()[name]["pid"] for name in SURVIVORS), 10)
    identity_file = cluster.data_directory / stopped_name / "identity"
    identity = identity_file.read_bytes()
    identity_file.write_text("an invalid identity prevents the start")
    cluster.run_cli("cluster", "start", check=False)
    identity_file.write_bytes(identity)
    if not wait_until(lambda: cluster.get_nodes()[peer_name]["state"] == "up", 60):
        raise RuntimeError(f"{peer_name} is not up 60 s after its restart")


def stall_first_survivor(cluster: Cluster) -> None:
    """Its disk stops at this time, but the other survivor still hears its reports."""
    cluster.run_cli("cluster", "fault", "stall-disk", SURVIVORS[0])


def run_writes(cluster: Cluster, duration_seconds: float) -> None:
    connections = itertools.cycle(map(cluster.open_connection, range(len(cluster.dsns))))
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        next(connections).execute(
            "UPDATE counters SET total = total + 1;"
            "INSERT INTO scans VALUES (random(), repeat('x', 5000))"
        )
        time.sleep(0.002)


def check_staggered_salvage(
    options: argparse.Namespace,
    stop_first_survivor: Callable[[Cluster], None],
    *start_options: str,
    refusal: str = REFUSAL,
) -> None:
    arguments = ["--writers", 3, "--storage-nodes", 9, "--writer-threads", 1, *start_options]
    with start_cluster(options, *arguments) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE counters AS SELECT 0 AS total;"
            "CREATE TABLE scans (id float8 UNIQUE, note text)"
        )
        run_writes(cluster, 2)
        if not options.control:
            stop_first_survivor(cluster)
        run_writes(cluster, 15)
        time.sleep(4)
        cluster.kill_nodes()
        for name in {f"storage-{number}" for number in range(1, 10)}.difference(SURVIVORS):
            shutil.rmtree(cluster.data_directory / name)
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run_cli("cluster", "start", check=False, timeout=15)

        def try_salvage() -> bool:
            result = cluster.run_cli("cluster", "force-restart", "--accept-data-loss", check=False)
            last_line = result.stdout.splitlines()[-1]
            if result.returncode and refusal in last_line:
                raise BugFound(f"expected a salvage from {SURVIVORS}, got: {last_line}")
            print(last_line)
            return result.returncode == 0

        if not wait_until(try_salvage, 60):
            raise RuntimeError(f"expected force-restart to succeed or to report {refusal!r}")
