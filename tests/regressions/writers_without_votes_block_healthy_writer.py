"""DUR10, DUR11, F1: writers that cannot collect four votes block a row for a writer that can.

The disk of storage-1, in zone a, is stalled until its page buffer is full, so it no longer votes.
Zones b and c then lose their link. writer-1 has direct links to five working replicas. writer-2 and
writer-3 reach three, and storage-1, whose replies to sync_logs let them keep their epochs. Their
attempts and claims then block every update of the row on writer-1 for 8 to 12 s.

Trigger: clients of writer-2 and writer-3 keep updating the row. The control has the same faults,
but only the client of writer-1.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

# Each round writes 10 MB of redo, and a storage node buffers 256 MiB beside one checkpoint of 64
# MiB.
LOAD_ROUND_COUNT = 37
# A writer without a quorum may take this long to lose its epoch.
DETECTION_SECONDS = 6
MEASUREMENT_SECONDS = 20
MAX_LATENCY_SECONDS = 3


def update_row(
    cluster: Cluster, writer_index: int, deadline: float
) -> list[tuple[float, float, str]]:
    """Returns the end time, latency and outcome of each update."""
    responses = []
    connection = cluster.open_connection(writer_index, options="-c statement_timeout=25s")
    while (start_time := time.monotonic()) < deadline and not connection.closed:
        try:
            connection.execute("UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1")
            outcome = "committed"
        except psycopg.Error as error:
            outcome = str(error.sqlstate)
        responses.append((time.monotonic(), round(time.monotonic() - start_time, 1), outcome))
        time.sleep(0.01)
    return responses


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            """CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int);
               INSERT INTO hubs VALUES (1, 0);
               CREATE TABLE labels (id int PRIMARY KEY, body text);
               INSERT INTO labels SELECT generate_series(1, 10000), repeat('x', 1000)"""
        )
        cluster.run_cli("cluster", "fault", "stall-disk", "storage-1")
        for round_index in range(LOAD_ROUND_COUNT):
            connection.execute(f"UPDATE labels SET body = repeat('{round_index % 10}', 1000)")

        measurement_time = time.monotonic() + 1 + DETECTION_SECONDS
        with concurrent.futures.ThreadPoolExecutor() as pool:
            futures = [
                pool.submit(update_row, cluster, index, measurement_time + MEASUREMENT_SECONDS)
                for index in range(1 if options.control else 3)
            ]
            time.sleep(1)
            cluster.run_cli("cluster", "fault", "partition", "zone-b", "--peers", "zone-c")
            responses = [item[1:] for item in futures[0].result() if item[0] > measurement_time]
            cluster.run_cli("cluster", "fault", "heal")
    if any(
        latency > MAX_LATENCY_SECONDS or outcome != "committed" for latency, outcome in responses
    ):
        raise BugFound(
            f"expected each update on writer-1 to commit within {MAX_LATENCY_SECONDS} s, actual"
            f" {len(responses)} responses in {MEASUREMENT_SECONDS} s, the slowest:"
            f" {sorted(responses)[-5:]}"
        )


run_reproduction(reproduce_bug)
