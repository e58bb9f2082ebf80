"""While a writer is down, storage keeps every overwritten large value for up to 30 minutes.

The only row, of 100 kB, is overwritten 1,000 times in 60 s. --control kills no writer.
"""
import argparse
import os
import signal
import statistics
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster

UPDATE_COUNT = 1000
UPDATE_INTERVAL_SECONDS = 0.06
MAX_PAGE_STORE_MIB = 30
SAMPLE_COUNT = 21
SAMPLE_INTERVAL_SECONDS = 0.1


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 4, "--writer-threads", 1, "--cache-mb", 64]
    with start_cluster(options, *arguments) as cluster:
        connections = [cluster.open_connection(index) for index in range(3)]
        connections[0].execute("CREATE TABLE labels AS SELECT ''::bytea AS image")
        time.sleep(8)
        if not options.control:
            cluster.signal_nodes(signal.SIGKILL, "writer-4")
        start_time = time.monotonic()
        for index in range(UPDATE_COUNT):
            connections[index % 3].execute("UPDATE labels SET image = %s", [os.urandom(100_000)])
            time.sleep(max(0, start_time + index * UPDATE_INTERVAL_SECONDS - time.monotonic()))
        command = ["du", "-sm", cluster.data_directory / "storage-1" / "pages"]
        # At the end of a compaction, its input and its output briefly exist together.
        sizes_mib = []
        for _ in range(SAMPLE_COUNT):
            sizes_mib.append(int(subprocess.run(command, capture_output=True).stdout.split()[0]))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        size_mib = statistics.median(sizes_mib)
        print(f"the page store has {size_mib} MiB")
        if size_mib > MAX_PAGE_STORE_MIB:
            raise BugFound(f"expected at most {MAX_PAGE_STORE_MIB} MiB of pages on storage-1, "
                           f"got {size_mib} MiB")


run_reproduction(reproduce_bug)
