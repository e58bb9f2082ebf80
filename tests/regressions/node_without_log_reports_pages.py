"""An empty page store on a node that holds no used log reports pages, so a survivor erases its own.

Of nine nodes, storage-1 and storage-8 die together and are replaced. They hold every segment. The
others later lose pages/. storage-9, which does not hold log 0, starts 7 s before the rest. The
salvage from the two survivors must return their rows. --control deletes the whole directories.
"""
import argparse
import shutil
import time

from harness import run_reproduction, start_cluster
from support.node_control import (
    check_salvage, create_rows, get_adopted_version, kill_named_nodes, replace_survivor,
    start_named_nodes)


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 1, "--storage-nodes", 9, "--replace-after-s", 3]
    with start_cluster(options, *arguments) as cluster:
        create_rows(cluster)
        # The logs are truncated after a checkpoint.
        time.sleep(12)
        kill_named_nodes(cluster, "storage-1", "storage-8")
        replace_survivor(cluster)
        cluster.run_cli("cluster", "stop")
        lost_directory = "" if options.control else "pages"
        for number in (2, 3, 4, 5, 6, 7, 9):
            shutil.rmtree(cluster.data_directory / f"storage-{number}" / lost_directory)
        names = [f"storage-{number}" for number in range(1, 10)]
        print("versions before:", [get_adopted_version(cluster, name) for name in names])
        start_named_nodes(cluster, "storage-9")
        time.sleep(7)
        start_named_nodes(cluster, *names[:-1])
        time.sleep(8)
        print("versions after:", [get_adopted_version(cluster, name) for name in names])
        check_salvage(cluster, "storage-8")


run_reproduction(reproduce_bug)
