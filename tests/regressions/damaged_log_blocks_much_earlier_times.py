"""BAK10: a damaged log file blocks every time since the previous log file, not only the documented
10 s.

A backup of an idle cluster cannot be restored to any time if the next log file, written 20 s
    later, is damaged.
--control commits during those 20 s.
"""
import argparse
import re
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster
from support.repository import start_archiver

IDLE_SECONDS = 20


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE events (id int)")
        archiver = start_archiver(cluster, repository)
        try:
            backup_output = cluster.run_cli("backup", "--repository", repository).stdout
            for second in range(IDLE_SECONDS + 1):
                if options.control or second == IDLE_SECONDS:
                    connection.execute(f"INSERT INTO events VALUES ({second})")
                time.sleep(1)
        finally:
            archiver.terminate()
            archiver.wait()
    log_file = max(repository.glob("log/*/*"))
    log_file.write_bytes(log_file.read_bytes()[:-1])
    restore_time = re.search(r"restores to (\S+)", backup_output)[1]
    result = subprocess.run(
        [
            options.quorate,
            "restore",
            "--repository",
            repository,
            "--verify-only",
            "--to-time",
            restore_time,
        ],
        capture_output=True,
        text=True,
    )
    if result.returncode:
        raise BugFound(
            f"expected {restore_time}, {IDLE_SECONDS} s before the damaged file, to be restorable,"
            f" got: {result.stderr.splitlines()[-1]}"
        )


run_reproduction(reproduce_bug)
