"""OPS15: with two truncated WALs beside two lagging replicas, an upgrade needs an operator.

The WALs lose their last frames, and then also frames that their page stores reflect. --control
truncates nothing.
"""
import argparse
import shutil
from pathlib import Path

from harness import BugFound, run_reproduction
from support.fixtures import check_lagging_cluster_rows, extract_cluster

BLOCK_BYTES = 4096


def truncate_wal_file(path: Path, kept_percent: int) -> None:
    contents = path.read_bytes()
    block_count = len(contents.rstrip(b"\0")) // BLOCK_BYTES
    path.write_bytes(contents[:block_count * kept_percent // 100 * BLOCK_BYTES])


def reproduce_bug(options: argparse.Namespace) -> None:
    for kept_percent in (90, 50):
        with extract_cluster(options, "9e4685c/lagging_cluster.tar.xz") as cluster:
            for path in cluster.data_directory.glob("storage-[34]/wal/wal-*"):
                if not options.control:
                    truncate_wal_file(path, kept_percent)
            result = cluster.run_cli("cluster", "start", check=False)
            if result.returncode:
                raise BugFound(f"expected a start with {kept_percent}% of two WALs, got: "
                               f"{result.stdout}")
            check_lagging_cluster_rows(cluster)
        shutil.rmtree(cluster.data_directory)


run_reproduction(reproduce_bug)
