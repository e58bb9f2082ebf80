"""A salvage refuses intact survivors that stopped seconds apart, if the later one restarted.

storage-1 and storage-7 of nine nodes hold every log and segment. storage-1 stops 15 s earlier, so
storage-7 has collected the page versions of their common snapshot. --control stops them together.

Depends on timing.
"""
import argparse
import contextlib
import itertools
import shutil
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.survivors import stop_and_restart_peer

SURVIVORS = ("storage-1", "storage-7")
REFUSAL = "cannot go back"


def run_writes(cluster: Cluster, duration_seconds: float) -> None:
    connections = itertools.cycle(map(cluster.open_connection, range(len(cluster.dsns))))
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        next(connections).execute(
            "UPDATE counters SET total = total + 1;"
            "INSERT INTO scans VALUES (random(), repeat('x', 5000))"
        )
        time.sleep(0.002)


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 3, "--storage-nodes", 9, "--writer-threads", 1]
    with start_cluster(options, *arguments) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE counters AS SELECT 0 AS total;"
            "CREATE TABLE scans (id float8 UNIQUE, note text)"
        )
        run_writes(cluster, 2)
        if not options.control:
            stop_and_restart_peer(cluster, *SURVIVORS)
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
            if result.returncode and REFUSAL in last_line:
                raise BugFound(f"expected a salvage from {SURVIVORS}, got: {last_line}")
            print(last_line)
            return result.returncode == 0

        if not wait_until(try_salvage, 60):
            raise RuntimeError(f"expected force-restart to succeed or to report {REFUSAL!r}")


run_reproduction(reproduce_bug)
