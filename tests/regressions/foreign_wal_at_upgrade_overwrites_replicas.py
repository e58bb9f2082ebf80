"""DUR1: at the first start after an upgrade, a foreign `wal/` overwrites five intact replicas.

The subdirectories of an earlier release have no owner, and its epochs no ids. Once that node is
emptied, the cluster must have its own data. --control keeps the node's WAL.
"""
import argparse
import contextlib
import shutil
import subprocess

from harness import BugFound, Cluster, run_reproduction
from support.fixtures import FIXTURE_DIRECTORY, extract_cluster, extract_fixture


def try_start(cluster: Cluster) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        result = cluster.run_cli("cluster", "start", check=False, timeout=60)
        print(result.stdout)
        return result.returncode == 0
    return False


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "0.1.0/cluster.tar.xz") as cluster:
        node_directory = cluster.data_directory / "storage-2"
        if not options.control:
            shutil.rmtree(node_directory / "wal")
            extract_fixture("9e4685c/cluster.tar.xz", cluster.data_directory, "storage-2/wal")
        try_start(cluster)
        cluster.run_cli("cluster", "stop")
        shutil.rmtree(node_directory)
        if not try_start(cluster):
            raise BugFound("expected the cluster to start from its five intact disks")
        cluster.load_dsns()
        command = ["psql", cluster.dsns[0], "-XqAt", "--file", FIXTURE_DIRECTORY / "queries.sql"]
        actual = subprocess.run(command, capture_output=True, text=True).stdout
        if actual != (FIXTURE_DIRECTORY / "0.1.0" / "queries.out").read_text():
            raise BugFound(f"expected the results of queries.out, got: {actual}")


run_reproduction(reproduce_bug)
