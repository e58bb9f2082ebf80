"""Starts a second process of a writer."""
import argparse
import re
import subprocess

import psycopg
from harness import Cluster

PORT_OFFSET = 100


def can_connect(dsn: str) -> bool:
    try:
        psycopg.connect(dsn, connect_timeout=2).close()
    except psycopg.OperationalError:
        return False
    return True


def start_replacement(
    options: argparse.Namespace, cluster: Cluster
) -> tuple[subprocess.Popen, str]:
    """Starts writer-1 on other ports, as on another machine. Returns the process and its DSN."""
    text = (cluster.data_directory / "cluster.toml").read_text()
    entry = next(entry for entry in text.split("[[") if '"writer-1"' in entry)
    moved_entry = re.sub(r':(\d+)"', lambda match: f':{int(match[1]) + PORT_OFFSET}"', entry)
    path = options.scratch_directory / "replacement.toml"
    path.touch(mode=0o600)
    path.write_text(text.replace(entry, moved_entry))
    process = subprocess.Popen(
        [options.quorate, "writer", "--cluster-file", path, "--name", "writer-1"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    sql_port = options.base_port + 1
    return process, cluster.dsns[0].replace(str(sql_port), str(sql_port + PORT_OFFSET))
