"""One commit during `force-restart` of a working cluster leaves it without a quorum.

The logs pass the idle check, and a client then inserts a row. Only the nodes that lack that entry
adopt the plan. Whether the command succeeds or refuses, every node must be up afterwards, at the
latest after repeating it. --control omits the INSERT.
"""
import argparse
import contextlib
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

ARGUMENTS = ["cluster", "force-restart", "--accept-data-loss"]
ATTEMPT_COUNT = 20


def wait_for_all_nodes(cluster: Cluster) -> bool:
    return wait_until(
        lambda: all(node["state"] == "up" for node in cluster.get_nodes().values()), 15)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE scans (id int)")
        for attempt_index in range(ATTEMPT_COUNT):
            connection = cluster.open_connection()
            command = [options.quorate, *ARGUMENTS, "--data-dir", cluster.data_directory]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
            ) as process:
                process.stderr.readline()  # The warning follows the planning.
                time.sleep(attempt_index % 5 * 0.0005)
                if not options.control:
                    with contextlib.suppress(psycopg.Error):
                        connection.execute("INSERT INTO scans VALUES (1)")
                process.stderr.read()
            time.sleep(1.5)
            if wait_for_all_nodes(cluster):
                continue
            retry = cluster.run_cli(*ARGUMENTS, check=False).stdout.splitlines()[-1]
            if not wait_for_all_nodes(cluster):
                status = cluster.run_cli("cluster", "status", check=False).stdout
                raise BugFound(f"expected every node up after attempt {attempt_index + 1}. "
                               f"The retry says {retry!r}:\n{status}")


run_reproduction(reproduce_bug)
