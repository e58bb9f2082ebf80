"""DUR9, F3: after the fourth replica returns, no writer commits for tens of seconds.

Trigger: one zone's storage nodes are down, and one of the four others answers 150 ms late. Another
storage node is killed, and restarts 3 s later. The writers and the closing replicas then split the
grants of every election, and the restarted replica cannot vote until each log has a new epoch.

The control has no delay. Depends on timing.
"""
import os
import signal
import subprocess
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

DELAY_MS = int(os.environ.get("DELAY_MS", 150))
ALLOWED_SECONDS = 15
TIMEOUT_SECONDS = 60


def try_insert(cluster):
    for writer_index in range(len(cluster.dsns)):
        try:
            with cluster.open_connection(writer_index, connect_timeout=2) as connection:
                connection.execute("INSERT INTO events DEFAULT VALUES")
                return True
        except psycopg.OperationalError:
            continue
    return False


def reproduce_bug(options):
    with start_cluster(options) as cluster:
        cluster.open_connection().execute("CREATE TABLE events (id serial PRIMARY KEY)")
        if not options.control:
            cluster.run_cli("cluster", "fault", "delay", "storage-1", "--ms", DELAY_MS)
        cluster.signal_nodes(signal.SIGKILL, "storage-3", "storage-6")
        time.sleep(2)
        if not try_insert(cluster):
            raise RuntimeError("no insert committed with four replicas")
        cluster.signal_nodes(signal.SIGKILL, "storage-5")
        time.sleep(3)
        directory = cluster.data_directory
        command = [options.quorate, "storage", "--cluster-file", directory / "cluster.toml",
                   "--name", "storage-5", "--data-dir", directory / "storage-5"]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            start_time = time.monotonic()
            has_committed = wait_until(lambda: try_insert(cluster), TIMEOUT_SECONDS)
            outage_seconds = time.monotonic() - start_time
            if process.poll() is not None:
                raise RuntimeError(f"storage-5 exited with {process.returncode}")
        finally:
            process.kill()
            process.wait()
        print(f"has_committed = {has_committed} after {outage_seconds:.1f} s")
        if outage_seconds > ALLOWED_SECONDS:
            raise BugFound(
                "expected a commit within seconds of the fourth replica's restart; actual: none"
                f" on any of six writers for {outage_seconds:.0f} s"
                + ("" if has_committed else ", until the script gave up")
            )


run_reproduction(reproduce_bug)
