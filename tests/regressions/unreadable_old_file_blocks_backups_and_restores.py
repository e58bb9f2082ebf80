"""BAK10: a bad sector in a repository file that nothing needs stops backups and restores.

A preloaded library fails each read of one file with EIO, as a bad sector does. In the `end` file
of an obsolete backup, that fails `backup --full` and stalls a new archiver. In a log file
before the newest full backup, it fails a restore to a later time. --control damages the contents of
the same files instead.
"""
import argparse
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import BugFound, run_reproduction, start_cluster
from support.repository import start_archiver

LIBRARY_SOURCE = """
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int descriptor, void* buffer, size_t size) {
  struct stat file, bad_file;
  if (fstat(descriptor, &file) != 0 || stat(getenv("BAD_FILE"), &bad_file) != 0 ||
      file.st_dev != bad_file.st_dev || file.st_ino != bad_file.st_ino) {
    return syscall(SYS_read, descriptor, buffer, size);
  }
  errno = EIO;
  return -1;
}
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    library = options.scratch_directory / "fault.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LIBRARY_SOURCE,
                   text=True, check=True)
    failures = []

    def run_with_bad_file(path: Path, *arguments: Any) -> None:
        is_archiver = arguments[0] == "archive"
        command = ["timeout", "16" if is_archiver else "90", options.quorate, *arguments,
                   "--repository", repository]
        if options.control:
            path.write_bytes(bytes(path.stat().st_size))
        else:
            command = ["env", f"LD_PRELOAD={library}", f"BAD_FILE={path}", *command]
        result = subprocess.run(command, capture_output=True, text=True)
        print(result.stderr)
        if "is stalled" in result.stderr if is_archiver else result.returncode:
            failures.append(f"{arguments[0]}: {result.stderr.splitlines()[-1]}")

    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int)")
        archiver = start_archiver(cluster, repository)
        try:
            for commit_count in (14, 3):
                cluster.run_cli("backup", "--full", "--repository", repository)
                for _ in range(commit_count):
                    connection.execute("INSERT INTO parcels VALUES (1)")
                    time.sleep(1)
            target_time, = connection.execute("SELECT clock_timestamp()::text").fetchall()[0]
            time.sleep(3)
        finally:
            archiver.terminate()
            archiver.wait()
        run_with_bad_file(repository / "log/000000/0000000003",
                          "restore", "--verify-only", "--to-time", target_time)
        end_path, location = repository / "backups/000001/end", cluster.data_directory
        run_with_bad_file(end_path, "backup", "--full", "--data-dir", location)
        run_with_bad_file(end_path, "archive", "--data-dir", location)
    if failures:
        raise BugFound(f"expected every command to work, got {failures}")


run_reproduction(reproduce_bug)
