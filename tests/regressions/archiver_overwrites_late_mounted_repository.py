"""BAK9: an archiver that started before its repository was mounted overwrites that repository.

The archiver finds an empty directory and begins a new archive. The real repository then appears at
that path (a rename here; a mount has the same effect). The archiver replaces its `state` and its
log files without comparing the archive's identity. A fix may end the archiver. --control starts the
archiver after the repository has appeared.
"""
import argparse
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster
from support.repository import start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository, unmounted_path = (
        options.scratch_directory / "repository",
        options.scratch_directory / "unmounted",
    )

    def verify_restore(restore_time: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [
                options.quorate,
                "restore",
                "--repository",
                repository,
                "--verify-only",
                "--to-time",
                restore_time,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=60,
        )

    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (depot integer)")

        def insert_rows(duration_seconds: int) -> None:
            for _ in range(10 * duration_seconds):
                connection.execute("INSERT INTO scans VALUES (1)")
                time.sleep(0.1)

        archiver = start_archiver(cluster, repository)
        try:
            cluster.run_cli("backup", "--repository", repository)
            insert_rows(2)
            (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
            archiver.terminate()
            archiver.wait()
            verify_restore(restore_time).check_returncode()

            if not options.control:
                repository.rename(unmounted_path)
                repository.mkdir()
            archiver = start_archiver(cluster, repository)
            time.sleep(1.5)
            if not options.control:
                repository.rename(options.scratch_directory / "below_mount_point")
                unmounted_path.rename(repository)
            insert_rows(4)
        finally:
            archiver.terminate()
            archiver.wait()
    result = verify_restore(restore_time)
    if result.returncode:
        (repository / "state").unlink()
        raise BugFound(
            f"expected {restore_time} to stay restorable; got: {result.stdout.splitlines()[-1]};"
            f" after deleting `state`: {verify_restore(restore_time).stdout.splitlines()[-1]}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
