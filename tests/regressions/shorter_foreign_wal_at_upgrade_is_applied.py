"""At the first start after an upgrade, a lagging node applies the shorter WAL of another cluster.

Both clusters ran the same statements with other values. The start must be refused, and succeed once
that `wal/` is deleted. --control omits the foreign WAL.
"""
import argparse
import shutil

from harness import BugFound, run_reproduction
from support.fixtures import check_lagging_cluster_rows, extract_cluster, extract_fixture


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "9e4685c/lagging_cluster.tar.xz") as cluster:
        wal_directory = cluster.data_directory / "storage-5" / "wal"
        shutil.rmtree(wal_directory)
        if not options.control:
            extract_fixture("9e4685c/shorter_cluster.tar.xz", options.scratch_directory)
            (options.scratch_directory / "storage-1" / "wal").rename(wal_directory)
            result = cluster.run_cli("cluster", "start", check=False)
            if result.returncode == 0:
                check_lagging_cluster_rows(cluster)
            if "storage-5" not in result.stdout:
                raise BugFound(f"expected a refusal that names storage-5, got: {result.stdout}")
            cluster.run_cli("cluster", "stop")
            shutil.rmtree(wal_directory)
        cluster.run_cli("cluster", "start")
        check_lagging_cluster_rows(cluster)


run_reproduction(reproduce_bug)
