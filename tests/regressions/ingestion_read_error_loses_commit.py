"""P1, DUR4, DUR5: one failed read on one storage node makes the cluster lose a committed UPDATE.

The nodes run with a preloaded library, built with `cc`. It fails a single `pread` with EIO: that
of the first block of storage-1's next checkpoint file, which RocksDB then ingests without keys.
--control injects no error.
"""
import argparse
import os
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster

LIBRARY_SOURCE = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link_path[32], path[4096] = "";
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  struct stat status;
  if (offset == 0 && fstat(descriptor, &status) == 0 && status.st_size > 65536 &&
      readlink(link_path, path, sizeof path - 1) > 0 &&
      strstr(path, "/storage-1/pages/batch.tmp") && unlink(FLAG_FILE) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""
MAX_CHECKPOINT_INTERVAL_SECONDS = 5
ROW_COUNT = 200000


def reproduce_bug(options: argparse.Namespace) -> None:
    library, flag_file = options.scratch_directory / "fault.so", options.scratch_directory / "flag"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG_FILE="{flag_file}"', "-xc", "-", "-o",
                    library], input=LIBRARY_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        # 100 MB, so that the background comparison of replicas takes longer than the script.
        connection.execute(
            "CREATE TABLE events (id int); CREATE TABLE accounts AS SELECT 0 AS balance, "
            f"repeat('x', 500) FROM generate_series(1, {ROW_COUNT})")
        time.sleep(2 * MAX_CHECKPOINT_INTERVAL_SECONDS)
        if not options.control:
            flag_file.touch()
        connection.execute("UPDATE accounts SET balance = balance + 1")
        # Two more checkpoints remove the redo from the storage nodes' memory.
        for _ in range(3 * MAX_CHECKPOINT_INTERVAL_SECONDS):
            connection.execute("INSERT INTO events VALUES (1)")
            time.sleep(1)
        if flag_file.exists():
            raise RuntimeError("the read error was not injected")
        cluster.signal_nodes(signal.SIGKILL, "writer-1")
        cluster.start_nodes()
        connection = cluster.open_connection()
        connection.execute("UPDATE accounts SET balance = balance + 10")
        row_counts = dict(connection.execute("SELECT balance, count(*) FROM accounts GROUP BY 1"))
        if row_counts != {11: ROW_COUNT}:
            raise BugFound(f"expected balance 11 in every row, got these row counts: {row_counts}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
