"""DUR21, OPS27: the log entries that a node applies before its page copy use its disk reserve.

The peers retain 16 MiB of each log. storage-1 misses updates that replace every value,
and the cold logs do not keep them. The live data keeps its size.
Expected: the node is up again, or it waits and leaves disk_reserve_mb free.
--control leaves two thirds of the disk free. Needs root, for a tmpfs.
Depends on timing.
"""
import argparse
import os
import shutil
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import kill_named_nodes, start_named_nodes

NODE = "storage-1"
ROW_COUNT = 100
ROW_BYTES = 1_000_000
RESERVE_MB = 32


def write_rows(cluster: Cluster) -> None:
    with cluster.open_connection() as connection:
        for row_id in range(ROW_COUNT):
            connection.execute(
                "INSERT INTO scans VALUES (%s, %b) ON CONFLICT (id) DO UPDATE"
                " SET image = excluded.image", [row_id, os.urandom(ROW_BYTES)])


def add_settings(cluster: Cluster) -> None:
    path = cluster.data_directory / "cluster.toml"
    text = path.read_text().replace("disk_reserve_mb = 256", f"disk_reserve_mb = {RESERVE_MB}")
    path.write_text("log_retention_mb = 16\ncold_log_mb = 1\n" + text)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 4) as cluster:
        cluster.run_cli("cluster", "stop")
        add_settings(cluster)
        directory = cluster.data_directory / NODE
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory], check=True)
        try:
            cluster.start_nodes()
            cluster.open_connection().execute(
                "CREATE TABLE scans (id int PRIMARY KEY, image bytea)")
            write_rows(cluster)
            time.sleep(3)
            kill_named_nodes(cluster, NODE)
            used_bytes = shutil.disk_usage(directory).used
            disk_bytes = used_bytes * 3 if options.control else used_bytes * 4 // 3
            subprocess.run(["mount", "-o", f"remount,size={disk_bytes}", directory], check=True)
            write_rows(cluster)
            time.sleep(3)
            start_named_nodes(cluster, NODE)
            if wait_until(lambda: cluster.get_nodes()[NODE]["state"] == "up", 30):
                return
            free_mb = shutil.disk_usage(directory).free >> 20
            if free_mb < RESERVE_MB:
                raise BugFound(f"expected {NODE} up or {RESERVE_MB} MiB free after 30 s, actual "
                               f"{free_mb} MiB free and {cluster.get_nodes()[NODE]['detail']!r}")
        finally:
            cluster.kill_nodes()
            subprocess.run(["umount", directory], check=False)


run_reproduction(reproduce_bug)
