"""A node that missed a move and reaches only the writer does not rejoin, so the writer stops.

The writer keeps direct links to four replicas of every group. --control partitions the node after
the move.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import ROW_COUNT, get_row_count
from support.partitioned_move import CLUSTER_ARGUMENTS, partition_during_move


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, *CLUSTER_ARGUMENTS) as cluster:
        partition_during_move(cluster, 3, options.control)
        cluster.run_cli("cluster", "fault", "heal", "storage-7")
        time.sleep(5)
        peers = "storage-8,storage-9"
        cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", peers)
        time.sleep(3)
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 10):
            raise BugFound(f"expected {ROW_COUNT} rows, got {get_row_count(cluster)!r}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
