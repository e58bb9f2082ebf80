"""A large commit that lacks its votes keeps a restarted fourth replica from voting.

One zone is down, and a third storage node restarts just as a transaction of 60 MB commits on
writer-1. A client of writer-2 then inserts one row into another table.

Expected: that insert commits within 8 s of the node's start (DUR9).
--control commits a transaction of one row instead.
"""
import argparse
import contextlib
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import psycopg

from harness import BugFound, run_reproduction, start_cluster, wait_until

ROW_COUNT = 30_000
MAX_OUTAGE_SECONDS = 8


def try_execute(connection: psycopg.Connection, sql: str) -> bool:
    with contextlib.suppress(psycopg.Error):
        connection.execute(sql)
        return True
    return False


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--cache-mb", 256) as cluster:
        batch, client = cluster.open_connection(0), cluster.open_connection(1)
        batch.execute("CREATE TABLE scans (id int)")
        batch.execute("CREATE TABLE parcels (id int PRIMARY KEY, label text)")
        batch.execute("INSERT INTO parcels SELECT id, repeat('x', 2000) "
                      f"FROM generate_series(1, {ROW_COUNT}) id")
        nodes = [node for node in cluster.get_nodes().values() if node["role"] == "storage"]
        for node in nodes:
            if node["zone"] == "c":
                os.kill(node["pid"], signal.SIGKILL)
        process_id = next(node["pid"] for node in nodes if node["zone"] == "a")
        command = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[:-1]
        time.sleep(2)
        batch.execute("BEGIN")
        batch.execute("UPDATE parcels SET label = repeat('y', 2000) "
                      f"WHERE id <= {1 if options.control else ROW_COUNT}")
        os.kill(process_id, signal.SIGKILL)
        threading.Thread(target=try_execute, args=(batch, "COMMIT"), daemon=True).start()
        time.sleep(0.5)
        process = subprocess.Popen(command, executable=options.quorate,
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            start_time = time.monotonic()
            wait_until(lambda: try_execute(client, "INSERT INTO scans VALUES (1)"), 60)
            outage_seconds = time.monotonic() - start_time
            if process.poll() is not None:
                raise RuntimeError(f"{command} exited with {process.returncode}")
        finally:
            process.kill()
        summary = f"the first commit followed the fourth replica's start by {outage_seconds:.1f} s"
        if outage_seconds > MAX_OUTAGE_SECONDS:
            raise BugFound(summary)
        print(summary)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
