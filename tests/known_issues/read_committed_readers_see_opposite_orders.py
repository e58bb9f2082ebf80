"""TXN9, WAIT1: two READ COMMITTED queries see two commits in opposite orders (a long fork).

Each of two writers increments a counter of its own. One reader on each writer reads both counters
by a single query in a READ COMMITTED block, with quorate.on_conflict = wait and so strong reads.
One gets (a + 1, b) and the other (a, b + 1). PostgreSQL's snapshots are totally ordered, so it
allows no such pair, and docs/guarantees.md permits it only for the default level.

Trigger: the increments go through two writers. --control sends both through one.

Depends on timing.
"""
import argparse
import concurrent.futures
import itertools
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster

DURATION_SECONDS = 10
SETTINGS = "-c quorate.on_conflict=wait"
SCHEMA = """
CREATE TABLE counter_0 (total int); INSERT INTO counter_0 VALUES (0);
CREATE TABLE counter_1 (total int); INSERT INTO counter_1 VALUES (0)"""
QUERY = "SELECT counter_0.total, counter_1.total FROM counter_0, counter_1"


def increment_counter(cluster: Cluster, writer_index: int, table: str, deadline: float) -> None:
    connection = cluster.open_connection(writer_index, options=SETTINGS)
    while time.monotonic() < deadline:
        connection.execute(f"UPDATE {table} SET total = total + 1")


def read_counters(cluster: Cluster, writer_index: int, deadline: float) -> set[tuple[int, int]]:
    connection = cluster.open_connection(writer_index, options=SETTINGS)
    results = set()
    while time.monotonic() < deadline:
        connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        rows = connection.execute(QUERY).fetchall()
        connection.execute("COMMIT")
        results.update(rows)
    return results


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2, "--zone-rtt-ms", 1) as cluster:
        cluster.open_connection().execute(SCHEMA)
        deadline = time.monotonic() + DURATION_SECONDS
        with concurrent.futures.ThreadPoolExecutor(max_workers=4) as pool:
            increments = [
                pool.submit(increment_counter, cluster, 0 if options.control else index,
                            f"counter_{index}", deadline) for index in (0, 1)]
            readers = [pool.submit(read_counters, cluster, index, deadline) for index in (0, 1)]
        for increment in increments:
            increment.result()
        results = sorted(readers[0].result() | readers[1].result())
    forks = [pair for pair in itertools.pairwise(results) if pair[0][1] > pair[1][1]]
    if forks:
        raise BugFound(f"expected one commit order, got {len(forks)} opposite pairs among "
                       f"{len(results)} results, such as {forks[0]}")


run_reproduction(reproduce_bug)
