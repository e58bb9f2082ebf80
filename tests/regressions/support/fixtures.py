"""Extracts what earlier releases have stored, from tests/compatibility."""
import argparse
import contextlib
import itertools
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "compatibility"


def extract_fixture(archive_name: str, output_directory: Path, *member_names: str) -> None:
    output_directory.mkdir(exist_ok=True)
    command = ["tar", "--extract", "--no-same-owner", "--file", FIXTURE_DIRECTORY / archive_name]
    subprocess.run([*command, "--directory", output_directory, *member_names], check=True)


@contextlib.contextmanager
def extract_cluster(options: argparse.Namespace, archive_name: str) -> Iterator[Cluster]:
    """Yields the stopped cluster, with ports from options.base_port on."""
    cluster = Cluster(options.quorate, options.scratch_directory / "cluster", options.base_port)
    extract_fixture(archive_name, cluster.data_directory)
    path = cluster.data_directory / "cluster.toml"
    ports = itertools.count(options.base_port + 1)
    path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), path.read_text()))
    try:
        yield cluster
    finally:
        cluster.kill_nodes()
