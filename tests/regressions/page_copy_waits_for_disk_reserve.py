"""DUR21, OPS27: a page copy ignored disk_reserve_mb. Unlike page_copy_fills_disk.py, needs no root.

storage-1 runs with a preloaded library, built with `cc`, in which `statvfs` reports no free space
while a flag file exists. Expected: its copy stores no page until the flag file is gone, and then
ends. --control never creates the flag file.
"""
import argparse
import os
import subprocess
import time
from unittest import mock

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import kill_named_nodes, start_named_nodes

NODE = "storage-1"
ROW_COUNT = 40
ROW_BYTES = 1_000_000
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
#include <unistd.h>
int statvfs(const char* path, struct statvfs* status) {
  int (*const original)(const char*, struct statvfs*) = dlsym(RTLD_NEXT, "statvfs");
  const int result = original(path, status);
  if (result == 0 && access(FLAG_FILE, F_OK) == 0) status->f_bavail = 0;
  return result;
}
"""


def is_up(cluster: Cluster) -> bool:
    return bool(cluster.get_nodes()[NODE]["state"] == "up")


def check_paused_copy(cluster: Cluster) -> None:
    log_file = cluster.data_directory / f"logs/{NODE}.log"
    if not wait_until(lambda: "waits for disk space" in log_file.read_text() or is_up(cluster), 90):
        raise BugFound(f"expected a paused copy, actual {cluster.get_nodes()[NODE]}")
    if wait_until(lambda: is_up(cluster), 3):
        raise BugFound(f"expected a paused copy without free space, actual {NODE} up")


def reproduce_bug(options: argparse.Namespace) -> None:
    library, flag_file = options.scratch_directory / "fault.so", options.scratch_directory / "flag"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG_FILE="{flag_file}"', "-xc", "-", "-o",
                    library], input=LIBRARY_SOURCE, text=True, check=True)
    with start_cluster(options, "--writers", 1, "--segments", 4) as cluster:
        cluster.run_cli("cluster", "stop")
        path = cluster.data_directory / "cluster.toml"
        path.write_text("log_retention_mb = 1\ncold_log_mb = 1\n" + path.read_text())
        cluster.start_nodes()
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (image bytea)")
        kill_named_nodes(cluster, NODE)
        for _ in range(ROW_COUNT):
            connection.execute("INSERT INTO scans VALUES (%b)", [os.urandom(ROW_BYTES)])
        time.sleep(3)

        if not options.control:
            flag_file.touch()
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
            start_named_nodes(cluster, NODE)
        if not options.control:
            check_paused_copy(cluster)
            flag_file.unlink()
        if not wait_until(lambda: is_up(cluster), 90):
            raise BugFound(f"expected {NODE} up, actual {cluster.get_nodes()[NODE]}")
        cluster.run_cli("cluster", "verify")


run_reproduction(reproduce_bug)
