"""A restore exits with 0 and includes a later commit, if a writer restart precedes a step back.

The writer restarts after the restore time, and every clock then steps 15 s back. No commit lies in
between, and the archive has not yet passed that time. The restore must omit the commit that follows
the step, or exit with 1. --control omits the restart.
"""
import argparse
import os
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster
from support.clock import STEP_BACK_SIGNAL, shift_clock
from support.node_control import kill_named_nodes


def step_clocks(process_ids: list[int], signal_number: int, step_count: int) -> None:
    for _ in range(step_count):
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        time.sleep(0.02)


def reproduce_bug(options: argparse.Namespace) -> None:
    repository_option = ["--repository", options.scratch_directory / "repository"]
    with (
        shift_clock(options.scratch_directory, 0),
        start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster,
    ):
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans AS SELECT 1 AS id")
        cluster.run_cli("backup", *repository_option)
        time.sleep(6)
        (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        time.sleep(0.2)
        if not options.control:
            kill_named_nodes(cluster, "writer-1")
            cluster.start_nodes()
            connection = cluster.open_connection()
        process_ids = [node["pid"] for node in cluster.get_nodes().values()]
        time.sleep(0.5)
        step_clocks(process_ids, STEP_BACK_SIGNAL, 3)
        time.sleep(9)
        connection.execute("INSERT INTO scans VALUES (2)")
        with shift_clock(options.scratch_directory, -15), subprocess.Popen(
            [options.quorate, "archive", "--data-dir", cluster.data_directory, *repository_option],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        ) as archiver:
            time.sleep(6)
            connection.execute("INSERT INTO scans VALUES (3)")
            time.sleep(3)
            archiver.terminate()
    target = Cluster(options.quorate, options.scratch_directory / "target", options.base_port + 50)
    try:
        result = target.run_cli("restore", *repository_option, "--to-time", restore_time,
                                "--writers", 1, "--base-port", target.base_port, check=False)
        if result.returncode:
            if "--occurrence" not in result.stdout:
                raise RuntimeError(result.stdout)
            return
        target.load_dsns()
        if (rows := target.open_connection().execute("TABLE scans").fetchall()) != [(1,)]:
            raise BugFound(f"expected [(1,)] or exit code 1, got {rows} with exit code 0")
    finally:
        target.kill_nodes()


run_reproduction(reproduce_bug)
