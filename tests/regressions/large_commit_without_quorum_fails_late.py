"""Without a quorum, a large commit fails after 320 ms per MiB of redo, instead of 80 ms.

Three storage nodes are killed before the COMMIT of an UPDATE with 60 MiB of redo.

Expected: 57P03 or 08007 within about 5 s + 60 * 80 ms (DUR8); the script permits 15 s.
--control updates one row.
"""
import argparse
import signal
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 30_000
MAX_COMMIT_SECONDS = 15


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 256) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY, label text)")
        connection.execute("INSERT INTO parcels SELECT id, repeat('x', 2000) "
                           f"FROM generate_series(1, {ROW_COUNT}) id")
        connection.execute("BEGIN")
        connection.execute("UPDATE parcels SET label = repeat('y', 2000) "
                           f"WHERE id <= {1 if options.control else ROW_COUNT}")
        cluster.signal_nodes(signal.SIGKILL, "storage-1", "storage-2", "storage-3")
        start_time = time.monotonic()
        try:
            connection.execute("COMMIT")
        except psycopg.OperationalError as error:
            if (seconds := time.monotonic() - start_time) > MAX_COMMIT_SECONDS:
                raise BugFound(f"expected an error within about 9.8 s; actual {error.sqlstate} "
                               f"after {seconds:.1f} s")
        else:
            raise BugFound("COMMIT was acknowledged without a quorum")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
