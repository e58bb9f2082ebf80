"""DUR1, DUR4: after 1 s of read errors, intact table files are discarded for good.

The nodes run with a preloaded library, built with `cc`, in which `pread` fails with EIO while a
flag file exists. No byte on disk is changed. --control never creates the flag file.
"""
import argparse
import os
import subprocess
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

LIBRARY_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (access(FLAG_FILE, F_OK) != 0) return syscall(SYS_pread64, descriptor, buffer, size, offset);
  errno = EIO;
  return -1;
}
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    library, flag_file = options.scratch_directory / "fault.so", options.scratch_directory / "flag"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG_FILE="{flag_file}"', "-xc", "-", "-o",
                    library], input=LIBRARY_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE parcels AS SELECT id, md5(id::text) FROM generate_series(1, 200000) id")
        time.sleep(8)
        if not options.control:
            flag_file.touch()
        time.sleep(1)
        flag_file.unlink(missing_ok=True)
        wait_until(lambda: all(node["state"] == "up" for node in cluster.get_nodes().values()), 30)
        verification = cluster.run_cli("cluster", "verify", check=False)
        cluster.run_cli("cluster", "stop")
        try:
            cluster.run_cli("cluster", "start", timeout=20)
            result = cluster.open_connection().execute("SELECT count(*) FROM parcels").fetchone()[0]
        except (psycopg.Error, subprocess.TimeoutExpired) as error:
            result = error
        if result != 200000:
            raise BugFound(f"expected 200000 rows after the errors ended and a restart, got: "
                           f"{result}; `cluster verify`: {verification.stdout[-200:].strip()}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
