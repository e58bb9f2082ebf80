"""DROP TABLE does not return the disk space of a page store that has more than one level.

A table with 200 MB of incompressible rows is dropped 25 s after its load, while one small commit
per second keeps the checkpoints going. The tombstones are small merge operands, which never make
RocksDB compact the last level.

Expected: within 70 s, the page store of storage-1 shrinks to less than a quarter.
--control uses 60 MB, which is below max_bytes_for_level_base, so every compaction rewrites it.
"""
import argparse
import base64
import contextlib
import os
import time
from pathlib import Path

from harness import BugFound, run_reproduction, start_cluster

COMPACTION_SECONDS = 25
TIMEOUT_SECONDS = 70


def get_directory_mb(directory: Path) -> int:
    byte_count = 0
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count // 1_000_000


def reproduce_bug(options: argparse.Namespace) -> None:
    table_mb = 60 if options.control else 200
    with start_cluster(options, "--writers", 1, "--cache-mb", 32) as cluster:
        page_directory = cluster.data_directory / "storage-1" / "pages"
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (id serial PRIMARY KEY, payload text)")
        connection.execute("CREATE TABLE counter (value int); INSERT INTO counter VALUES (0)")
        with connection.cursor().copy("COPY scans (payload) FROM STDIN") as copy:
            for _ in range(table_mb):
                copy.write(b"".join(base64.b64encode(os.urandom(750)) + b"\n" for _ in range(1000)))
        for _ in range(COMPACTION_SECONDS):
            connection.execute("UPDATE counter SET value = value + 1")
            time.sleep(1)
        initial_mb = get_directory_mb(page_directory)
        connection.execute("DROP TABLE scans")
        for elapsed_seconds in range(TIMEOUT_SECONDS):
            connection.execute("UPDATE counter SET value = value + 1")
            time.sleep(1)
            if (current_mb := get_directory_mb(page_directory)) < table_mb / 4:
                print(
                    f"the page store shrank from {initial_mb} MB to {current_mb} MB in"
                    f" {elapsed_seconds + 1} s"
                )
                return
        raise BugFound(
            f"expected under {table_mb // 4} MB; the page store had {initial_mb} MB before DROP"
            f" TABLE and {current_mb} MB after {TIMEOUT_SECONDS} s"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
