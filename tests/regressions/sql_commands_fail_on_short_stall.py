"""`bench load`, `bench check`, a logical backup and its restore fail if storage stalls for 3 s.

The commands that write are running when the stall begins, and those that read start during it.
--control omits the stalls.
"""
import argparse
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

STALL_SECONDS = 3


def run_command(cluster: Cluster, *arguments: Any) -> int:
    """Returns the exit code."""
    location = [] if "--dsn" in arguments else ["--data-dir", cluster.data_directory]
    return subprocess.run([cluster.quorate, *map(str, [*arguments, *location])]).returncode


def run_with_stall(
    options: argparse.Namespace, cluster: Cluster, *arguments: Any, creates_tables: bool
) -> None:
    nodes = [] if options.control else cluster.get_nodes().values()
    process_ids = [node["pid"] for node in nodes if node["role"] == "storage"]
    with ThreadPoolExecutor() as executor:
        if creates_tables:
            observer = cluster.open_connection()
            command = executor.submit(run_command, cluster, *arguments)
            wait_until(lambda: observer.execute("TABLE pg_tables").fetchall(), 30)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(STALL_SECONDS - 1)
        if not creates_tables:
            command = executor.submit(run_command, cluster, *arguments)
        time.sleep(1)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    if command.result() != 0:
        raise BugFound(f"expected exit code 0 of {arguments}, got {command.result()}")


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_file = options.scratch_directory / "backup"
    ledger = ["--ledger", options.scratch_directory / "ledger.json"]
    with start_cluster(options, "--writers", 1) as source:
        load = ["bench", "load", "--scale", 1, *ledger]
        run_with_stall(options, source, *load, creates_tables=True)
        run_with_stall(options, source, "backup", "--output", backup_file, creates_tables=False)
    with start_cluster(options, "--writers", 2, name="target", port_offset=100) as target:
        run_with_stall(options, target, "restore", "--input", backup_file, creates_tables=True)
        check = ["bench", "check", "--dsn", target.dsns[0], *ledger]
        run_with_stall(options, target, *check, creates_tables=False)


run_reproduction(reproduce_bug)
