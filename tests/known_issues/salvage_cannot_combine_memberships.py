"""A salvage refuses two survivors of different memberships that hold everything only together.

Of twelve nodes, storage-1 holds the even groups and storage-8 the odd ones. storage-1 stops and is
replaced before the others do. --control keeps it running.
"""
import argparse

from harness import run_reproduction, start_cluster
from support.node_control import check_salvage, create_rows, replace_survivor


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 1, "--storage-nodes", 12, "--replace-after-s", 3
    ) as cluster:
        create_rows(cluster)
        cluster.run_cli("cluster", "verify")
        if not options.control:
            replace_survivor(cluster)
        check_salvage(cluster, "storage-8")


run_reproduction(reproduce_bug)
