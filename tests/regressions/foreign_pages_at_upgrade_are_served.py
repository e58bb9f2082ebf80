"""At the first start after an upgrade, a node accepts the `pages/` of another cluster.

The subdirectories of an earlier release have no owner. --control deletes `pages/` instead.
"""
import argparse
import shutil

from harness import BugFound, run_reproduction, wait_until
from support.fixtures import extract_cluster, extract_fixture


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "9e4685c/cluster.tar.xz") as cluster:
        shutil.rmtree(cluster.data_directory / "storage-2" / "pages")
        if not options.control:
            extract_fixture("0.1.0/cluster.tar.xz", cluster.data_directory, "storage-2/pages")
        cluster.run_cli("cluster", "start", check=False)
        if not wait_until(lambda: cluster.get_nodes()["storage-2"]["state"] == "up", 30):
            detail = cluster.get_nodes()["storage-2"]["detail"]
            if "the pages may be of another cluster" not in detail:
                raise BugFound(f"expected storage-2 to report foreign pages, got: {detail}")
            return
        result = cluster.run_cli("cluster", "verify", check=False)
        if result.returncode:
            raise BugFound(f"expected storage-2 to be refused, but it is up: {result.stdout}")


run_reproduction(reproduce_bug)
