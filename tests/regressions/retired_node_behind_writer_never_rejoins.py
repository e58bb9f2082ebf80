"""A retired node that reaches only the writer does not adopt its release.

Its successor is down. --control partitions the node after the move.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import get_adopted_version, kill_named_nodes
from support.partitioned_move import CLUSTER_ARGUMENTS, partition_during_move

PROMOTION_VERSION = 4


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, *CLUSTER_ARGUMENTS) as cluster:
        partition_during_move(cluster, PROMOTION_VERSION, options.control)
        release_version = get_adopted_version(cluster, "writer-1")
        kill_named_nodes(cluster, "storage-13")
        time.sleep(2)  # The last report of storage-13 expires.
        cluster.run_cli("cluster", "fault", "heal", "storage-7")
        if not wait_until(lambda: get_adopted_version(cluster, "storage-7") >= release_version, 10):
            raise BugFound(f"expected storage-7 to adopt version {release_version} within 10 s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
