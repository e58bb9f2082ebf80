"""DUR19: after an undeclared rollback, the copies rejoin the history that was discarded.

The stopped cluster is copied, and then deletes a row. The operator goes back to the copies without
`force-restart`, and three nodes start from their discarded directories. The copies look like three
rolled-back replicas, which must catch up. Expected: the row, or a refusal.
--control declares the rollback first.
"""
import argparse
import shutil

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import get_row_count, start_named_nodes

NODE_NAMES = [f"storage-{number}" for number in range(1, 7)]


def reproduce_bug(options: argparse.Namespace) -> None:
    copy_directory = options.scratch_directory / "copy"
    discarded_directory = options.scratch_directory / "discarded"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT 1 AS id")
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, copy_directory)
        cluster.start_nodes()
        cluster.open_connection().execute("DELETE FROM parcels")
        cluster.run_cli("cluster", "stop")
        cluster.data_directory.rename(discarded_directory)
        copy_directory.rename(cluster.data_directory)
        if options.control:
            cluster.start_nodes()
            cluster.run_cli("cluster", "force-restart", "--accept-data-loss")
            cluster.run_cli("cluster", "stop")

        for name in NODE_NAMES[3:]:
            shutil.rmtree(cluster.data_directory / name)
            (discarded_directory / name).rename(cluster.data_directory / name)
        start_named_nodes(cluster, "writer-1", *NODE_NAMES)
        if wait_until(lambda: get_row_count(cluster) == 0, 30):
            raise BugFound("expected the row of the copies or a refusal, actual no row")


run_reproduction(reproduce_bug)
