"""OPS22, DUR1: at an upgrade from 0.2.0, two disks of another cluster overwrite four intact ones.

A copy of the stopped cluster has run elsewhere, where a client deleted every row. storage-1 and
storage-4 have its directories. Expected: the cluster waits and names the cause, and has its rows
once those directories are moved aside. --control starts storage-4 with an empty directory.
"""
import argparse
import shutil

from harness import BugFound, run_reproduction, wait_until
from support.fixtures import extract_cluster
from support.node_control import get_row_count, start_named_nodes

FOREIGN_NODES = ["storage-4", "storage-1"]
ROW_COUNT = 20


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "9e4685c/foreign_cluster.tar.xz") as cluster:
        if options.control:
            shutil.rmtree(cluster.data_directory / FOREIGN_NODES[0])
        for name in ("run", "logs"):
            (cluster.data_directory / name).mkdir()
        start_named_nodes(cluster, "writer-1", *(f"storage-{number}" for number in range(1, 7)))
        cluster.load_dsns()

        def is_serving() -> bool:
            return isinstance(get_row_count(cluster), int)

        def is_reported() -> bool:
            return "another cluster" in cluster.run_cli("cluster", "status", check=False).stdout

        wait_until(lambda: is_reported() or is_serving(), 30)
        if wait_until(is_serving, 5) or not is_reported():
            raise BugFound(f"expected a report of foreign disks, actual {get_row_count(cluster)!r}")

        cluster.kill_nodes()
        for name in FOREIGN_NODES:
            shutil.rmtree(cluster.data_directory / name)
        cluster.start_nodes()
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 30):
            raise BugFound(f"expected {ROW_COUNT} rows, actual {get_row_count(cluster)!r}")


run_reproduction(reproduce_bug)
