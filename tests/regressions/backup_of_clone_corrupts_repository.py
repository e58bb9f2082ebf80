"""BAK1, BAK9: a backup of a diverged copy of a cluster enters the repository of the original.

The original's archiver runs, and a restore then combines the copy's pages with the original's logs.
--control stops the archiver first.
"""
import argparse
import re
import shutil
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster
from support.repository import restore_cluster

CLONE_PORT_OFFSET = 50
TIMEOUT_SECONDS = 120


def create_clone(options: argparse.Namespace, original: Cluster) -> Cluster:
    clone = Cluster(
        options.quorate, options.scratch_directory / "clone", original.base_port + CLONE_PORT_OFFSET
    )
    original.run_cli("cluster", "stop")
    shutil.copytree(original.data_directory, clone.data_directory)
    original.start_nodes()
    path = clone.data_directory / "cluster.toml"
    path.write_text(
        re.sub(
            r"(?<=127\.0\.0\.1:)\d+",
            lambda match: str(int(match[0]) + CLONE_PORT_OFFSET),
            path.read_text(),
        )
    )
    return clone


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    processes: list[subprocess.Popen[bytes]] = []

    def start_command(name: str, cluster: Cluster) -> subprocess.Popen[bytes]:
        location = ["--data-dir", cluster.data_directory, "--repository", repository]
        processes.append(subprocess.Popen([options.quorate, name, *location]))
        return processes[-1]

    with start_cluster(options, "--writers", 1, "--segments", 2) as original:
        original.open_connection().execute(
            "CREATE TABLE payments (id int PRIMARY KEY, origin text);"
            "CREATE TABLE counter AS SELECT 0 AS value; CREATE TABLE test_runs AS SELECT 0 AS value"
        )
        clone = create_clone(options, original)
        try:
            clone.start_nodes()
            archiver = start_command("archive", original)
            original.run_cli("backup", "--repository", repository)
            connection, clone_connection = original.open_connection(), clone.open_connection()
            connection.execute("INSERT INTO payments VALUES (1, 'original')")
            clone_connection.execute("INSERT INTO payments VALUES (2, 'clone')")
            for _ in range(50):
                clone_connection.execute("UPDATE test_runs SET value = value + 1")
            # Waits for a checkpoint.
            clone.run_cli("cluster", "verify")

            if options.control:
                archiver.terminate()
                archiver.wait(TIMEOUT_SECONDS)
            backup = start_command("backup", clone)
            time.sleep(4)
            for _ in range(100):
                connection.execute("UPDATE counter SET value = value + 1")
            exit_code = backup.wait(TIMEOUT_SECONDS)
            archiver.terminate()
            archiver.wait(TIMEOUT_SECONDS)
        finally:
            clone.kill_nodes()
            for process in processes:
                process.kill()

    with restore_cluster(options, "--repository", repository) as (target, _):
        rows = target.open_connection().execute("TABLE payments").fetchall()
        target.run_cli("cluster", "verify", "--tables")
    if rows != [(1, "original")]:
        raise BugFound(
            f"expected the restored payments [(1, 'original')], got {rows}; the backup of the clone"
            f" exited with {exit_code}, and the restore and verify --tables with 0"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
