"""Images of removed nodes and empty nodes revive an old membership.

storage-1 to storage-3 are replaced and removed, and a row is committed. After a full stop, they
start from images of their disks, and storage-4 to storage-6 with empty directories. All use the old
cluster file. The writer then serves strong reads without the row. --control gives the empty nodes
the current cluster file.

Depends on timing.
"""
import argparse
import shutil
import subprocess

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

REMOVED_NODES = ["storage-1", "storage-2", "storage-3"]
EMPTY_NODES = ["storage-4", "storage-5", "storage-6"]


def reproduce_bug(options: argparse.Namespace) -> None:
    image_directory = options.scratch_directory / "image"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE parcels (id integer); INSERT INTO parcels VALUES (1)"
        )
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, image_directory)
        cluster.start_nodes()
        for zone in "abc":
            cluster.run_cli("cluster", "add-node", "storage", "--zone", zone)
        wait_until(
            lambda: all(node.get("replicas", 1) > 0 for node in cluster.get_nodes().values()), 30
        )
        for name in REMOVED_NODES:
            cluster.run_cli("cluster", "remove-node", name)
        cluster.open_connection().execute("INSERT INTO parcels VALUES (2)")
        cluster.run_cli("cluster", "stop")

        processes = []
        row_ids: list[int] = []

        def try_read() -> bool:
            try:
                with cluster.open_connection(connect_timeout=3) as connection:
                    connection.execute("SET quorate.read_consistency = strong")
                    row_ids.extend(
                        row[0] for row in connection.execute("SELECT id FROM parcels ORDER BY id")
                    )
                return True
            except psycopg.OperationalError:
                return False

        try:
            for name in [*REMOVED_NODES, *EMPTY_NODES, "writer-1"]:
                if name in EMPTY_NODES:
                    shutil.rmtree(image_directory / name)
                has_current_file = options.control and name in EMPTY_NODES
                cluster_file = (
                    cluster.data_directory if has_current_file else image_directory
                ) / "cluster.toml"
                processes.append(
                    subprocess.Popen(
                        [
                            options.quorate,
                            name.split("-")[0],
                            "--name",
                            name,
                            "--cluster-file",
                            cluster_file,
                            "--data-dir",
                            image_directory / name,
                        ],
                        stderr=subprocess.DEVNULL,
                    )
                )
            if wait_until(try_read, 12) and row_ids != [1, 2]:
                raise BugFound(
                    f"expected the rows [1, 2] or a refusal, but a strong read returned {row_ids}"
                )
        finally:
            for process in processes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
