"""RD5: an open snapshot of a paused writer is collected while another process holds its slot.

A read-only transaction is open on writer-1, which is paused for about 20 s. writer-2 keeps updating
a table that the transaction has not read yet. After the pause, the transaction must read that table
as of its snapshot. It gets 72000.

Trigger: a replacement process of writer-1 runs during the pause. The control omits it.
"""
import argparse
import os
import re
import signal
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

PORT_OFFSET = 100
UPDATE_SECONDS = 20


def can_connect(dsn: str) -> bool:
    try:
        psycopg.connect(dsn, connect_timeout=2).close()
    except psycopg.OperationalError:
        return False
    return True


def start_replacement(
    options: argparse.Namespace, cluster: Cluster
) -> tuple[subprocess.Popen, str]:
    """Returns the process and its DSN."""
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


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        author = cluster.open_connection(1)
        author.execute("CREATE TABLE depots AS SELECT 1 AS id")
        author.execute(
            "CREATE TABLE hubs AS SELECT 0 AS parcel_count FROM generate_series(1, 2000)"
        )
        reader = cluster.open_connection(0)
        reader.execute("BEGIN READ ONLY; SELECT * FROM depots")
        time.sleep(2)
        first_pid = cluster.get_nodes()["writer-1"]["pid"]
        os.kill(first_pid, signal.SIGSTOP)
        replacement = None
        try:
            if not options.control:
                replacement, dsn = start_replacement(options, cluster)
                if not wait_until(lambda: can_connect(dsn), 20):
                    raise RuntimeError("the replacement did not open the slot")
            deadline = time.monotonic() + UPDATE_SECONDS
            while time.monotonic() < deadline:
                author.execute("UPDATE hubs SET parcel_count = parcel_count + 1")
        finally:
            if replacement:
                replacement.kill()
                replacement.wait()
        os.kill(first_pid, signal.SIGCONT)
        if not wait_until(lambda: can_connect(cluster.dsns[0]), 20):
            raise RuntimeError("the first process did not regain the slot")
        try:
            actual = reader.execute("SELECT sum(parcel_count) FROM hubs").fetchone()[0]
        except psycopg.Error as error:
            actual = f"error {error.sqlstate}"
    if actual != 0:
        raise BugFound(f"expected the snapshot's sum 0, actual {actual}")


run_reproduction(reproduce_bug)
