"""BAK4: after a rolling restart, one repository's archiver cancels the log retention for another
repository.

The second archiver is absent for under a minute and misses a few kilobytes, but continues after a
    gap.
--control restarts the nodes without the first archiver.
"""
import argparse
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.repository import start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    first_repository, second_repository = (
        options.scratch_directory / "first",
        options.scratch_directory / "second",
    )
    archivers = []

    with start_cluster(options, "--writers", 1) as cluster:
        try:
            cluster.open_connection().execute("CREATE TABLE events (id int)")
            if not options.control:
                archivers.append(start_archiver(cluster, first_repository))
            cluster.run_cli("backup", "--repository", second_repository)
            last_contact_time = time.monotonic()
            for node_number in range(1, 7):
                name = f"storage-{node_number}"
                cluster.open_connection().execute(f"INSERT INTO events VALUES ({node_number})")
                cluster.signal_nodes(signal.SIGTERM, name)
                wait_until(lambda: not cluster.get_nodes()[name]["pid"], 10)
                cluster.start_nodes()
                wait_until(lambda: cluster.get_nodes()[name]["state"] == "up", 30)
            time.sleep(8)
            absence_seconds = time.monotonic() - last_contact_time
            archivers.append(start_archiver(cluster, second_repository))
            time.sleep(3)
            status = subprocess.run(
                [options.quorate, "repository", "status", "--repository", second_repository],
                capture_output=True,
                text=True,
            )
        finally:
            for archiver in archivers:
                archiver.kill()
                archiver.wait()
    if "has a gap" in status.stderr:
        raise BugFound(
            f"expected no gap after {absence_seconds:.0f} s and 6 commits, got:"
            f" {status.stderr.strip()}"
        )
    status.check_returncode()


run_reproduction(reproduce_bug)
