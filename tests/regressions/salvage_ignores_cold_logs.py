"""A salvage refuses an old page store, although a surviving cold log continues it.

storage-1 dies, and 40 MB of commits follow, far below log_retention_mb. Then storage-2 loses its
pages/, and four nodes lose their disks. The pages/ of storage-1 and the wal/ of storage-2 hold
every commit, so force-restart must read the cold log. --control omits the 40 MB.
"""
import argparse
import shutil
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import (
    ROW_COUNT, create_rows, get_row_count, kill_named_nodes, start_named_nodes
)
from support.outages import get_storage_metric, insert_random_scans

REFUSAL = "has the pages that the logs continue"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE scans (image bytea)")
        wait_until(lambda: cluster.get_nodes()["storage-1"]["metrics"]["checkpointed_entries"], 10)
        kill_named_nodes(cluster, "storage-1")
        if not options.control:
            insert_random_scans(cluster, 40)
            wait_until(lambda: max(get_storage_metric(cluster, "log_bytes")) <= 4 << 20, 15)
            # A start replays cold entries too, until their whole WAL file is released.
            time.sleep(2)
        create_rows(cluster)
        wait_until(lambda: len(set(get_storage_metric(cluster, "applied_entries"))) == 1, 10)
        cluster.kill_nodes()
        shutil.rmtree(cluster.data_directory / "storage-2/pages")
        for number in range(3, 7):
            shutil.rmtree(cluster.data_directory / f"storage-{number}")
        start_named_nodes(cluster, *cluster.get_nodes())

        def try_salvage() -> bool:
            result = cluster.run_cli("cluster", "force-restart", "--accept-data-loss", check=False)
            last_line = result.stdout.splitlines()[-1]
            if REFUSAL in last_line:
                raise BugFound(f"expected a salvage of {ROW_COUNT} rows, got: {last_line}")
            return result.returncode == 0

        time.sleep(3)
        if not wait_until(try_salvage, 10):
            raise RuntimeError(f"expected force-restart to succeed or to report {REFUSAL!r}")
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 20):
            raise RuntimeError(f"expected {ROW_COUNT} rows, got {get_row_count(cluster)!r}")


run_reproduction(reproduce_bug)
