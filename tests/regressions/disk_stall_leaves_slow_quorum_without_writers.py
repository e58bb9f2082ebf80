"""DUR9, DUR10, DUR12, F3: after a disk stall, no writer commits again although four replicas work.

Two storage nodes are down, and each durable write of storage-4 takes 0.7 s, so a commit takes
1.4 s. That disk then stalls for 10 s. The writers' pending entries are not chosen, so all writers
count as lagging and give up their epochs. After the stall, the elections that would close their
logs keep failing, and a lagging writer starts none. The outage lasts until the disk is fast.

Trigger: the stall. The control has only the slow disk. Depends on timing.
"""
import argparse
import contextlib
import os
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import kill_named_nodes

WRITER_COUNT = 3
STALL_SECONDS = 10
# The commits that were pending during the stall have ended by then.
SETTLING_SECONDS = 3
TIMEOUT_SECONDS = 25
LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/storage-4/wal/") &&
      access(getenv("SLOW_DISK_FLAG"), F_OK) == 0) {
    usleep(700000);
  }
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
"""


def preload_slow_disk_library(directory: Path) -> Path:
    """Returns the file whose existence delays the WAL writes of storage-4."""
    library, flag_path = directory / "slow_disk.so", directory / "slow_disk"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LIBRARY_SOURCE,
                   text=True, check=True)
    os.environ.update(LD_PRELOAD=str(library), SLOW_DISK_FLAG=str(flag_path))
    return flag_path


def insert_rows(cluster: Cluster, writer_index: int, commit_times: list[float]) -> None:
    while True:
        with contextlib.suppress(psycopg.Error):
            with cluster.open_connection(writer_index, connect_timeout=2) as connection:
                while True:
                    connection.execute("INSERT INTO scans VALUES (1)")
                    commit_times.append(time.monotonic())
                    time.sleep(0.05)
        time.sleep(0.1)


def reproduce_bug(options: argparse.Namespace) -> None:
    flag_path = preload_slow_disk_library(options.scratch_directory)
    with start_cluster(options, "--writers", WRITER_COUNT, "--writer-threads", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE scans (parcel_id int)")
        commit_times: list[float] = []
        for writer_index in range(WRITER_COUNT):
            arguments = (cluster, writer_index, commit_times)
            threading.Thread(target=insert_rows, args=arguments, daemon=True).start()
        kill_named_nodes(cluster, "storage-5", "storage-6")
        flag_path.touch()
        time.sleep(2)
        if not options.control:
            cluster.run_cli("cluster", "fault", "stall-disk", "storage-4")
        time.sleep(STALL_SECONDS)
        cluster.run_cli("cluster", "fault", "heal", "storage-4")
        time.sleep(SETTLING_SECONDS)
        commit_times.clear()
        if not wait_until(lambda: commit_times, TIMEOUT_SECONDS):
            raise BugFound(f"expected a commit within {SETTLING_SECONDS + TIMEOUT_SECONDS} s "
                           "after the stall, actual none on any writer")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
