"""A salvage refuses a survivor that holds everything, beside one that the repair had replaced.

storage-1 stops and is replaced, so storage-7 has every group. The salvage must return the rows that
were written afterwards, and storage-1 must rejoin. --control also deletes the disk of storage-1.
"""
import argparse
import shutil

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import check_salvage, create_rows, replace_survivor


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 1, "--storage-nodes", 9, "--replace-after-s", 3]
    with start_cluster(options, *arguments) as cluster:
        replace_survivor(cluster)
        create_rows(cluster)
        # This waits until every replica has the rows, and then fails because storage-1 is down.
        cluster.run_cli("cluster", "verify", check=False)
        if options.control:
            shutil.rmtree(cluster.data_directory / "storage-1")
        check_salvage(cluster, "storage-7")
        if not wait_until(lambda: cluster.get_nodes()["storage-1"]["state"] == "up", 60):
            raise BugFound("expected storage-1 to be up 60 s after the salvage")


run_reproduction(reproduce_bug)
