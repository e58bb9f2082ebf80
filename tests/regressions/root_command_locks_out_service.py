"""BAK4, OPS1: commands run by root replace the service user's files with ones only root can read.

The script needs root. As in the package, the services run as an unprivileged user that owns the
cluster file and the repository. Root takes a backup while the archiver is restarted, and adds a
node. --control runs both commands as the service user.
"""
import argparse
import os
import subprocess
from typing import Any

from harness import BugFound, Cluster, run_reproduction, wait_until

SERVICE_UID = 65534


def reproduce_bug(options: argparse.Namespace) -> None:
    os.chown(options.scratch_directory, SERVICE_UID, SERVICE_UID)
    operator_uid = SERVICE_UID if options.control else 0
    cluster = Cluster(options.quorate, options.scratch_directory / "cluster", options.base_port)
    local = ["--data-dir", cluster.data_directory]
    remote = ["--cluster-file", cluster.data_directory / "cluster.toml"]
    repository = ["--repository", options.scratch_directory / "repository"]

    def run_command(uid: int, *arguments: Any) -> subprocess.CompletedProcess[str]:
        return subprocess.run([options.quorate, *map(str, arguments)], user=uid, group=uid, cwd="/",
                              capture_output=True, text=True, timeout=150)

    def is_archiver_working() -> bool:
        with subprocess.Popen([options.quorate, "archive", *remote, *repository], cwd="/",
                              user=SERVICE_UID, group=SERVICE_UID) as archiver:
            wait_until(archiver.poll, 8)
            status = run_command(0, "repository", "status", *repository)
            archiver.terminate()
        return status.returncode == 0

    failures = []
    try:
        run_command(SERVICE_UID, "cluster", "start", *local, "--writers", 1,
                    "--base-port", options.base_port).check_returncode()
        run_command(SERVICE_UID, "backup", *remote, *repository).check_returncode()
        # A refusal of either command is correct too.
        run_command(operator_uid, "backup", *remote, *repository)
        if not is_archiver_working():
            failures.append("after `backup`, the archiver no longer archives")
        run_command(operator_uid, "cluster", "add-node", "writer", "--host", "127.0.0.1", *remote)
        cluster.kill_nodes()
        if (start := run_command(SERVICE_UID, "cluster", "start", *local)).returncode:
            failures.append(f"after `add-node`, the nodes do not start: {start.stderr.strip()}")
    finally:
        cluster.kill_nodes()
    if failures:
        raise BugFound("expected the services to keep working; " + "; ".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
