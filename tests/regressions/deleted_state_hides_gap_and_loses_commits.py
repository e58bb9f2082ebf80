"""BAK1, BAK2, BAK5: after `state` is deleted, a gap is hidden and a restore silently omits commits.

A backup of an idle cluster records gap 1 in `state` and in its manifest, but in no log file. Once
    the damaged
`state` is deleted as documented, the archiver skips entries again, and that is gap 1 too. Gaps are
    compared by
count, so the backup appears to follow it. --control keeps `state`.
"""
import argparse
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster
from support.repository import restore_cluster, start_archiver

ROW_COUNT = 100


def set_log_retention(cluster: Cluster, retention_mb: int) -> None:
    cluster.run_cli("cluster", "stop")
    cluster_file = cluster.data_directory / "cluster.toml"
    lines = [
        line
        for line in cluster_file.read_text().splitlines()
        if not line.startswith("log_retention_mb")
    ]
    cluster_file.write_text("\n".join([f"log_retention_mb = {retention_mb}", *lines, ""]))
    cluster.start_nodes()


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1) as source:
        # A low limit stands for 30 minutes without an archiver.
        set_log_retention(source, 1)
        connection = source.open_connection()
        source.run_cli("backup", "--repository", repository)
        connection.execute(
            "CREATE TABLE shipments (id int PRIMARY KEY); CREATE TABLE padding (content text)"
        )
        source.run_cli("backup", "--repository", repository)
        for _ in range(10):
            connection.execute(
                "INSERT INTO padding SELECT gen_random_uuid() FROM generate_series(1, 10000)"
            )
        time.sleep(5)
        source.run_cli("backup", "--repository", repository)
        for row_id in range(ROW_COUNT):
            connection.execute(f"INSERT INTO shipments VALUES ({row_id})")
        restore_time = connection.execute("SELECT clock_timestamp()::text").fetchone()[0]
        time.sleep(1)
        if not options.control:
            (repository / "state").unlink()
        archiver = start_archiver(source, repository)
        try:
            time.sleep(3)
            status = subprocess.run(
                [options.quorate, "repository", "status", "--repository", repository]
            )
        finally:
            archiver.terminate()
            archiver.wait()
    arguments = ["--repository", repository, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        if result.returncode:
            if status.returncode:
                return  # The gap is reported, and the time is refused.
            raise BugFound(
                f"repository status exited with 0, but the restore failed: {result.stdout}"
            )
        row_count = target.open_connection().execute("SELECT count(*) FROM shipments").fetchone()[0]
    if row_count != ROW_COUNT:
        raise BugFound(
            f"repository status exited with {status.returncode} and the restore with 0; expected"
            f" the {ROW_COUNT} commits acknowledged before {restore_time}, got {row_count}"
        )


run_reproduction(reproduce_bug)
