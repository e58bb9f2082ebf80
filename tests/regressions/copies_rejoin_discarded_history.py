"""Copies rejoin discarded disks, because `force-restart` cannot declare the rollback.

Nine nodes are copied while stopped. storage-1 is then drained, and a row is committed. The cluster
goes back to the copies, and `force-restart` declares that. storage-4 to storage-9 then start from
their discarded directories. --control declares the rollback while storage-9 is down.
"""
import argparse
import shutil
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import get_adopted_version, get_status, start_named_nodes

NODE_NAMES = [f"storage-{number}" for number in range(1, 10)]


def reproduce_bug(options: argparse.Namespace) -> None:
    copy_directory = options.scratch_directory / "copy"
    discarded_directory = options.scratch_directory / "discarded"
    with start_cluster(options, "--writers", 1, "--storage-nodes", 9) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT 1 AS id")
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, copy_directory)
        expected_version = get_adopted_version(cluster, "storage-1")
        cluster.start_nodes()
        cluster.run_cli("cluster", "drain", "storage-1")
        cluster.open_connection().execute("INSERT INTO parcels VALUES (2)")
        cluster.run_cli("cluster", "stop")
        cluster.data_directory.rename(discarded_directory)
        copy_directory.rename(cluster.data_directory)

        command = ["cluster", "force-restart", "--accept-data-loss"]
        if options.control:
            start_named_nodes(cluster, *NODE_NAMES[:-1])
            wait_until(lambda: get_status(cluster)["restart_waits_for"] == NODE_NAMES[-1:], 60)
            command += ["--without", NODE_NAMES[-1]]
        else:
            cluster.start_nodes()
        if (restart := cluster.run_cli(*command, check=False)).returncode:
            raise BugFound(f"expected force-restart to succeed, got {restart.stdout!r}")
        cluster.run_cli("cluster", "stop")

        for name in NODE_NAMES[3:]:
            shutil.rmtree(cluster.data_directory / name)
            (discarded_directory / name).rename(cluster.data_directory / name)
        start_named_nodes(cluster, *NODE_NAMES)
        time.sleep(8)
        if (version := get_adopted_version(cluster, "storage-1")) != expected_version:
            raise BugFound(f"expected version {expected_version} on storage-1, got {version}")


run_reproduction(reproduce_bug)
