"""P5, DUR8: without the quorum of a segment, a contended write gets no answer for 10 s per writer.

With 12 storage nodes, three replicas of a table's segment are killed, and the open logs keep all
six. Three writers then each update one row of that table once. Each must get 57P03 within about
5 s. The second gets it after 14 s, and the third after 24 s.

Trigger: several writers update the row. In the control, only one does.
"""
import argparse
import concurrent.futures
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

# The logs of these writers are on storage-1 to storage-6.
WRITER_INDEXES = (0, 2, 4)
MAX_RESPONSE_SECONDS = 9


def update_row(connection: psycopg.Connection) -> tuple[float, str]:
    start_time = time.monotonic()
    try:
        connection.execute("UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1")
        outcome = "committed"
    except psycopg.Error as error:
        outcome = str(error.sqlstate)
    return round(time.monotonic() - start_time, 1), outcome


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 5, "--storage-nodes", 12) as cluster:
        # writer-2 allocates pages on storage-7 to storage-12.
        cluster.open_connection(1).execute(
            "CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int); INSERT INTO hubs VALUES"
            " (1, 0)"
        )
        connections = [
            cluster.open_connection(index, options="-c statement_timeout=45s")
            for index in (WRITER_INDEXES[:1] if options.control else WRITER_INDEXES)
        ]
        for connection in connections:
            update_row(connection)
        cluster.signal_nodes(signal.SIGTERM, "writer-2", "writer-4")
        time.sleep(2)
        cluster.signal_nodes(signal.SIGKILL, "storage-7", "storage-8", "storage-9")
        with concurrent.futures.ThreadPoolExecutor(len(connections)) as pool:
            futures = []
            for connection in connections:
                futures.append(pool.submit(update_row, connection))
                time.sleep(0.1)
            responses = [future.result() for future in futures]
    if any(outcome == "committed" for _, outcome in responses):
        raise RuntimeError(f"the table's segment has kept its quorum: {responses}")
    if max(responses)[0] > MAX_RESPONSE_SECONDS:
        raise BugFound(
            f"expected 57P03 within {MAX_RESPONSE_SECONDS} s on every writer, "
            f"actual (seconds, SQLSTATE): {responses}"
        )


run_reproduction(reproduce_bug)
