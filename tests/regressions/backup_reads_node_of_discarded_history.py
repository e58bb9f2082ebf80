"""Backs up a rolled-back cluster while one isolated node runs with a disk of the discarded history.

That node has not compared its history with any peer, and serves no page to a writer, but it serves
the backup. --control keeps the node's right disk.
"""
import argparse
import shutil
import signal
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.repository import restore_cluster

NODE_NAME = "storage-1"
ROW_COUNT = 2000
QUERY = "SELECT state, count(*) FROM payments GROUP BY state ORDER BY state"


def reproduce_bug(options: argparse.Namespace) -> None:
    copies, discarded, repository = (
        options.scratch_directory / name for name in ("copies", "discarded", "repository")
    )
    with start_cluster(options, "--writers", 1, "--segments", 6) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE counter AS SELECT 0 AS value;"
            "CREATE TABLE payments (id int PRIMARY KEY, state text, padding text);"
            "INSERT INTO payments SELECT id, 'open', repeat('x', 500)"
            f" FROM generate_series(1, {ROW_COUNT}) id"
        )
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, copies)

        cluster.start_nodes()
        connection = cluster.open_connection()
        # The hold of this repository keeps the logs from being truncated.
        cluster.run_cli("backup", "--repository", options.scratch_directory / "old-repository")
        connection.execute("UPDATE payments SET state = 'void'")
        for _ in range(20):
            connection.execute("SELECT pg_advisory_xact_lock(1)")
        # Waits for a checkpoint.
        cluster.run_cli("cluster", "verify")
        cluster.run_cli("cluster", "stop")
        cluster.data_directory.rename(discarded)
        copies.rename(cluster.data_directory)

        cluster.start_nodes()
        connection = cluster.open_connection()
        connection.execute("UPDATE payments SET state = 'paid'")
        cluster.run_cli("backup", "--repository", repository)
        cluster.run_cli("cluster", "fault", "partition", NODE_NAME)
        cluster.signal_nodes(signal.SIGKILL, NODE_NAME)
        wait_until(lambda: not cluster.get_nodes()[NODE_NAME]["pid"], 10)
        if not options.control:
            shutil.rmtree(cluster.data_directory / NODE_NAME)
            (discarded / NODE_NAME).rename(cluster.data_directory / NODE_NAME)
        cluster.start_nodes()

        location = ["--data-dir", cluster.data_directory, "--repository", repository]
        backup = subprocess.Popen([options.quorate, "backup", "--full", *location])
        try:
            wait_until((repository / "backups/000002/start").exists, 10)
            for _ in range(100):
                connection.execute("UPDATE counter SET value = value + 1")
            if backup.wait(120):
                raise BugFound("expected a backup from the five other replicas")
        finally:
            backup.kill()
        expected = connection.execute(QUERY).fetchall()

    with restore_cluster(options, "--repository", repository) as (target, _):
        actual = target.open_connection().execute(QUERY).fetchall()
    if actual != expected:
        raise BugFound(f"backup and restore exited with 0: expected {expected}, got {actual}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
