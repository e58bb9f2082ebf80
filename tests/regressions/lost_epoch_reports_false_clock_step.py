"""A writer that loses an epoch just after opening it makes a restore report a step of the clocks.

No clock changes. writer-2 has a slow link to storage, and is paused right after it opens an epoch.
Its next epoch logs the lost epoch's time again, after later commits of writer-1. A restore to a
time in between must exit with 0. --control pauses the writer 2 s after the opening instead.
"""
import argparse
import os
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.repository import start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (id int)")
        archiver = start_archiver(cluster, repository)
        try:
            cluster.run_cli("backup", "--repository", repository)
            writer_pid = cluster.get_nodes()["writer-2"]["pid"]
            log_path = cluster.data_directory / "logs/writer-2.log"
            cluster.run_cli(
                "cluster", "fault", "delay", "writer-2", "--peers", "storage", "--ms", 200)
            os.kill(writer_pid, signal.SIGSTOP)
            time.sleep(3)
            epoch_count = log_path.read_text().count("opened epoch")
            os.kill(writer_pid, signal.SIGCONT)
            if not wait_until(lambda: log_path.read_text().count("opened epoch") > epoch_count, 20):
                raise RuntimeError("writer-2 has opened no epoch within 20 s")
            if options.control:
                time.sleep(2)
            os.kill(writer_pid, signal.SIGSTOP)
            time.sleep(3)
            connection.execute("INSERT INTO scans VALUES (1)")
            (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
            time.sleep(1)
            connection.execute("INSERT INTO scans VALUES (2)")
            os.kill(writer_pid, signal.SIGCONT)
            cluster.run_cli("cluster", "fault", "heal")
            time.sleep(5)
        finally:
            archiver.terminate()
            archiver.wait()
    command = [options.quorate, "restore", "--repository", repository, "--verify-only"]
    result = subprocess.run([*command, "--to-time", restore_time], capture_output=True, text=True)
    if result.returncode:
        raise BugFound(f"expected exit code 0, got {result.returncode}: {result.stderr[-700:]}")


run_reproduction(reproduce_bug)
