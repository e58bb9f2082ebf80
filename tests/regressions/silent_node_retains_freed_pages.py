"""While one of nine storage nodes is down, the others keep every overwritten large value.

The only row, of 100 kB, is overwritten 900 times. --control kills no node.
"""
import argparse
import os
import signal
import subprocess
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

UPDATE_COUNT = 900
WRITER_COUNT = 3
MAX_PAGE_STORE_MIB = 15


def measure_largest_page_store(cluster: Cluster) -> int:
    command = ["du", "-sm", *cluster.data_directory.glob("storage-*/pages")]
    return max(map(int, subprocess.run(command, capture_output=True).stdout.split()[::2]))


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--storage-nodes", 9, "--writers", WRITER_COUNT, "--writer-threads", 1]
    with start_cluster(options, *arguments) as cluster:
        connections = [cluster.open_connection(index) for index in range(WRITER_COUNT)]
        connections[0].execute("CREATE TABLE labels AS SELECT ''::bytea AS image")
        # Until its first collection, a new process keeps every version for a silent node.
        time.sleep(10)
        if not options.control:
            cluster.signal_nodes(signal.SIGKILL, "storage-7")
        for connection in connections:
            connection.execute("UPDATE labels SET image = 'x'")
        time.sleep(2)
        for index in range(UPDATE_COUNT):
            connections[index % WRITER_COUNT].execute(
                "UPDATE labels SET image = %s", [os.urandom(100_000)])
        time.sleep(5)  # The last values reach the page stores at the next checkpoint.
        if not wait_until(lambda: measure_largest_page_store(cluster) <= MAX_PAGE_STORE_MIB, 40):
            raise BugFound(f"expected page stores of at most {MAX_PAGE_STORE_MIB} MiB, "
                           f"got {measure_largest_page_store(cluster)} MiB")


run_reproduction(reproduce_bug)
