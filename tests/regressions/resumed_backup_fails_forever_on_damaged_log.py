"""BAK6, BAK10: with a damaged log file after the start of an interrupted full backup, no backup
succeeds.

The documented remedy is to take a backup, but every command, also with --full, resumes the
    interrupted one and
fails on that file. --control lets the first backup finish.
"""
import argparse
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1, "--segments", 64) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE events (id int)")
        backup = subprocess.Popen(
            [
                options.quorate,
                "backup",
                "--data-dir",
                cluster.data_directory,
                "--repository",
                repository,
                "--node-mb-per-s",
                "1",
            ],
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until((repository / "backups/000001/start").exists, 10)
            for row_id in range(30):
                connection.execute(f"INSERT INTO events VALUES ({row_id})")
                time.sleep(0.1)
            if options.control:
                backup.wait()
        finally:
            backup.kill()
            backup.wait()
        log_file = max(path for path in repository.glob("log/*/*") if not path.suffix)
        log_file.write_bytes(log_file.read_bytes()[:-1])
        errors = []
        for flags in ([], ["--full"], ["--full"]):
            result = cluster.run_cli("backup", "--repository", repository, *flags, check=False)
            if result.returncode == 0:
                return
            errors.append(f"{flags}: {result.stdout.splitlines()[-1]}")
    raise BugFound("expected a new backup to succeed, got:\n" + "\n".join(errors))


run_reproduction(reproduce_bug)
