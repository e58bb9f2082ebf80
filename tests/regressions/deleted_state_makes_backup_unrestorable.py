"""BAK10: after the documented deletion of a damaged `state`, a backup of an idle cluster cannot be
restored.

The archiver writes a log file only when there are entries, so no log file has a current copy of
    the state.
--control commits during the backup.
"""
import argparse
import re
import threading

from harness import BugFound, Cluster, run_reproduction, start_cluster

ROW_COUNT = 1000


def commit_until_stopped(cluster: Cluster, stop_event: threading.Event) -> None:
    with cluster.open_connection() as connection:
        while not stop_event.wait(0.005):
            connection.execute("INSERT INTO heartbeats VALUES (now())")


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute(
            "CREATE TABLE shipments (id int PRIMARY KEY); CREATE TABLE heartbeats (at timestamptz)"
        )
        connection.execute(f"INSERT INTO shipments SELECT generate_series(1, {ROW_COUNT})")
        stop_event = threading.Event()
        load_thread = threading.Thread(target=commit_until_stopped, args=(source, stop_event))
        if not options.control:
            stop_event.set()
        load_thread.start()
        connection.execute("SELECT pg_sleep(1)")
        source.run_cli("backup", "--repository", repository)
        stop_event.set()
        load_thread.join()
    (repository / "state").unlink()
    target = Cluster(options.quorate, options.scratch_directory / "target", options.base_port + 100)
    arguments = [
        "restore",
        "--repository",
        repository,
        "--base-port",
        target.base_port,
        "--writers",
        1,
    ]
    try:
        result = target.run_cli(*arguments, check=False)
        if result.returncode and (suggestion := re.search(r"--to-time (\S+)", result.stdout)):
            result = target.run_cli(*arguments, "--to-time", suggestion[1], check=False)
        if result.returncode:
            raise BugFound(
                f"expected the intact backup to restore, got exit code {result.returncode}: "
                f"{result.stdout.strip()}"
            )
        target.load_dsns()
        row_count = target.open_connection().execute("SELECT count(*) FROM shipments").fetchone()[0]
        if row_count != ROW_COUNT:
            raise BugFound(f"expected {ROW_COUNT} restored rows, got {row_count}")
    finally:
        target.kill_nodes()


run_reproduction(reproduce_bug)
