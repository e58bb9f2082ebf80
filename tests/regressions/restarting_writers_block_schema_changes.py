"""While other writers restart in a loop, a schema change on a healthy writer times out.

Three writers are each killed every 2 s, at different times, and started again 1 s later.

Expected: ALTER TABLE on writer-1 returns within 5 s. --control kills each
writer once.
"""
import argparse
import signal
import subprocess
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

WRITER_NAMES = ["writer-2", "writer-3", "writer-4"]


def restart_repeatedly(cluster: Cluster, name: str, stop_event: threading.Event) -> None:
    directory = cluster.data_directory
    while not stop_event.wait(1):
        with subprocess.Popen(
                [cluster.quorate, "writer", "--name", name, "--data-dir", directory / name,
                 "--cluster-file", directory / "cluster.toml"], stderr=subprocess.DEVNULL) as node:
            time.sleep(1)
            node.kill()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 4, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int)")
        cluster.signal_nodes(signal.SIGKILL, *WRITER_NAMES)
        stop_event = threading.Event()
        threads = [threading.Thread(target=restart_repeatedly, args=(cluster, name, stop_event))
                   for name in WRITER_NAMES if not options.control]
        for thread in threads:
            thread.start()
            time.sleep(2 / 3)
        time.sleep(2)
        start_time = time.monotonic()
        try:
            outcome = connection.execute("ALTER TABLE parcels ADD weight int").statusmessage
        except psycopg.Error as error:
            outcome = f"{error.sqlstate} {error}"
        seconds = time.monotonic() - start_time
        stop_event.set()
        for thread in threads:
            thread.join()
        if seconds > 5:
            raise BugFound(f"expected a result within 5 s, got {outcome} after {seconds:.1f} s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
