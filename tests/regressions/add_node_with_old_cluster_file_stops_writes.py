"""OPS1: `add-node` with an outdated copy of the cluster file takes the write quorum away.

A cluster grows from six to nine storage nodes. `add-node` then runs with a copy of the file from
before that. It exits with 0 and sends its node list to all running nodes, which disconnect
storage-7, storage-8 and storage-9 and refuse them as removed. No node or link has failed, but no
writer accepts connections any more. --control uses a copy of the current file.
"""
import argparse
import json
import shutil
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

COMMIT_TIMEOUT_SECONDS = 20


def is_rebalanced(cluster: Cluster) -> bool:
    status = json.loads(cluster.run_cli("cluster", "status", "--json").stdout)
    return not status["moves"] and all(
        node["state"] == "up" and node.get("replicas", 10) >= 10 for node in status["nodes"]
    )


def try_commit(cluster: Cluster) -> bool:
    try:
        with cluster.open_connection(connect_timeout=3) as connection:
            connection.execute("INSERT INTO parcels VALUES (1)")
        return True
    except psycopg.OperationalError:
        return False


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 1, "--replace-after-s", 5
    ) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels (id integer)")
        file_copy = options.scratch_directory / "copy.toml"
        shutil.copy(cluster.data_directory / "cluster.toml", file_copy)
        for zone in "abc":
            cluster.run_cli("cluster", "add-node", "storage", "--zone", zone)
        if not wait_until(lambda: is_rebalanced(cluster), 60):
            raise RuntimeError("the replicas are not rebalanced after 60 s")
        if options.control:
            shutil.copy(cluster.data_directory / "cluster.toml", file_copy)

        result = subprocess.run(
            [
                options.quorate,
                "cluster",
                "add-node",
                "storage",
                "--host",
                "127.0.0.2",
                "--cluster-file",
                file_copy,
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
        time.sleep(3)
        if not wait_until(lambda: try_commit(cluster), COMMIT_TIMEOUT_SECONDS):
            print(cluster.run_cli("cluster", "status", check=False).stdout)
            raise BugFound(
                "expected add-node to refuse or commits to continue; it exited with"
                f" {result.returncode}, and nothing committed for {COMMIT_TIMEOUT_SECONDS} s"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
