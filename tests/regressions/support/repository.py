"""Runs the commands that use a backup repository."""
import argparse
import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import BugFound, Cluster


def start_archiver(cluster: Cluster, repository: Path) -> subprocess.Popen[bytes]:
    location = ["--data-dir", cluster.data_directory, "--repository", repository]
    return subprocess.Popen([cluster.quorate, "archive", *location])


@contextlib.contextmanager
def restore_cluster(
    options: argparse.Namespace, *arguments: Any, check: bool = True
) -> Iterator[tuple[Cluster, subprocess.CompletedProcess[str]]]:
    """Yields a new local cluster and the result of `quorate restore ARGUMENTS` into it."""
    target = Cluster(options.quorate, options.scratch_directory / "target", options.base_port + 100)
    try:
        result = target.run_cli(
            "restore", "--base-port", target.base_port, "--writers", 1, *arguments, check=check
        )
        if result.returncode == 0:
            target.load_dsns()
        yield target, result
    finally:
        target.kill_nodes()
        shutil.rmtree(target.data_directory, ignore_errors=True)


def count_rows_at_occurrence(
    options: argparse.Namespace, arguments: list[Any], occurrence_number: int, table: str
) -> int:
    """Restores with arguments, adding --occurrence only if the command fails and offers it."""
    command = [options.quorate, "restore", "--verify-only", *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    print(result.stdout, result.stderr)
    if result.returncode and not options.control:
        if f"--occurrence {occurrence_number}:" not in result.stderr:
            raise BugFound(f"expected --occurrence {occurrence_number} in: {result.stderr}")
        arguments = [*arguments, "--occurrence", occurrence_number]
    with restore_cluster(options, *arguments) as (target, _):
        return int(target.open_connection().execute(f"SELECT count(*) FROM {table}").fetchone()[0])
