"""Runs the commands that use a backup repository."""
import argparse
import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import Cluster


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
