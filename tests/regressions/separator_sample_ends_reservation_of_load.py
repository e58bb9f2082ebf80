"""TXN17: the retry of a load loses again and again, although it has reserved its pages.

A block inserts 18 MB and increments a busy counter. Its first execution loses on the counter. The
immediate retry on the same connection has a reservation, and must commit against short writes.
Instead, it gets 40001 repeatedly, and its COMMIT takes seconds.

Trigger: another writer inserts into a distant key range of the same table, and so changes the inner
page to which the load adds separators. In the control, it inserts into another table.
Depends on timing.
"""
import argparse
import concurrent.futures
import itertools
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

TRIAL_COUNT = 6
TRIAL_TIMEOUT_SECONDS = 4
MAX_LOSS_COUNT = 2
INCREMENT = "UPDATE counter SET total = total + 1"
INSERT = "INSERT INTO {} SELECT {}, repeat('x', 2000) FROM generate_series(1, {}) AS g"


def repeat_statement(
    cluster: Cluster, writer_index: int, statement: str, stop_event: threading.Event
) -> None:
    with cluster.open_connection(writer_index) as connection:
        for iteration in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            connection.execute(statement.replace("ITERATION", str(iteration)))


def count_losses(connection: psycopg.Connection, table: str) -> int:
    deadline = time.monotonic() + TRIAL_TIMEOUT_SECONDS
    loss_count = 0
    while time.monotonic() < deadline:
        try:
            with connection.transaction():
                connection.execute(INSERT.format(table, "40000000 + g", 9000))
                connection.execute(INCREMENT)
            break
        except psycopg.errors.SerializationFailure:
            loss_count += 1
    return loss_count


def run_trial(cluster: Cluster, table: str, is_control: bool) -> tuple[int, float]:
    """Returns the loss count of the load, and its duration in seconds."""
    connection = cluster.open_connection()
    for name in (table, f"other_{table}"):
        connection.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY, label text)")
        connection.execute(INSERT.format(name, "g * 1000000", 60))
    short_insert = INSERT.format(
        f"other_{table}" if is_control else table, "10000000 + ITERATION * 4 + g", 4)
    stop_event = threading.Event()
    with connection, concurrent.futures.ThreadPoolExecutor() as pool:
        for writer_index, statement in [(0, INCREMENT), (1, INCREMENT), (1, short_insert)]:
            pool.submit(repeat_statement, cluster, writer_index, statement, stop_event)
        try:
            time.sleep(0.2)
            start_time = time.monotonic()
            return count_losses(connection, table), round(time.monotonic() - start_time, 1)
        finally:
            stop_event.set()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 2, "--zone-rtt-ms", 4
    ) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE counter (id int PRIMARY KEY, total int);"
            "INSERT INTO counter VALUES (1, 0)")
        results = [
            run_trial(cluster, f"scans_{index}", options.control) for index in range(TRIAL_COUNT)]
    print(f"loss counts and seconds: {results}")
    if any(loss_count > MAX_LOSS_COUNT or seconds >= TRIAL_TIMEOUT_SECONDS
           for loss_count, seconds in results):
        raise BugFound(f"expected each load to commit within {TRIAL_TIMEOUT_SECONDS} s and "
                       f"{MAX_LOSS_COUNT} losses, actual loss counts and seconds {results}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
