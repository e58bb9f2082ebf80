"""DUR10, DUR21, OPS10: beside commits of 9 MB, a node that has missed one entry never catches up.

Two clients of writer-1 commit three to four updates of 9 MB a second, on loopback. A node that
reads the log waits 0.5 s before each entry above 8 MiB, so it gets at most two a second.

1. writer-2 loses its link from writer-1 for 1 s. It then answers 57P03 for as long as the load
   lasts.
2. The storage nodes of zone b are cut off for 1 s. They are reported as up, but fall further
   behind. When zone c stops, nothing commits until they have read that backlog.

Trigger: those two failures of 1 s. The control omits them.

"""
import argparse
import concurrent.futures
import itertools
import signal
import threading
import time

import psycopg
from harness import BugFound, Cluster, TriggerMissed, run_reproduction, start_cluster, wait_until

CLIENT_COUNT = 2
COMMIT_INTERVAL_SECONDS = 0.5
MIN_COMMIT_RATE = 2.3
RECOVERY_SECONDS = 15
MAX_GAP_SECONDS = 5


def update_rows(
    cluster: Cluster, table_index: int, commit_times: list[float], stop_event: threading.Event
) -> None:
    connection = cluster.open_connection(options="-c quorate.outage_timeout=0")
    for count in itertools.count():
        start_time = time.monotonic()
        try:
            connection.execute(
                f"UPDATE labels_{table_index} SET body = repeat('{count % 10}', 1900)"
            )
            commit_times.append(time.monotonic())
        except psycopg.OperationalError:
            pass
        if stop_event.wait(start_time + COMMIT_INTERVAL_SECONDS - time.monotonic()):
            return


def try_statement(connection: psycopg.Connection, statement: str) -> str:
    try:
        connection.execute(statement)
        return "success"
    except psycopg.Error as error:
        return str(error.sqlstate)


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 2, "--cache-mb", 256
    ) as cluster:
        first, second = (
            cluster.open_connection(index, options="-c quorate.outage_timeout=0")
            for index in (0, 1)
        )
        first.execute("CREATE TABLE scans (id int)")
        for index in range(CLIENT_COUNT):
            first.execute(f"CREATE TABLE labels_{index} (id int PRIMARY KEY, body text)")
            first.execute(
                f"INSERT INTO labels_{index} SELECT generate_series(1, 4600), repeat('x', 1900)"
            )
        commit_times: list[float] = []
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            for index in range(CLIENT_COUNT):
                pool.submit(update_rows, cluster, index, commit_times, stop_event)
            try:
                time.sleep(3)
                if not options.control:
                    cluster.run_cli(
                        "cluster", "fault", "partition", "writer-1", "--peers", "writer-2"
                    )
                    cluster.run_cli("cluster", "fault", "partition", "storage-2,storage-5")
                    time.sleep(1)
                    cluster.run_cli("cluster", "fault", "heal")
                initial_count = len(commit_times)
                time.sleep(RECOVERY_SECONDS)
                commit_rate = (len(commit_times) - initial_count) / RECOVERY_SECONDS
                if (outcome := try_statement(second, "SELECT count(*) FROM scans")) != "success":
                    failures.append(f"expected a result on writer-2, actual {outcome}")

                states = {
                    node["state"]
                    for node in cluster.get_nodes().values()
                    if node["role"] == "storage"
                }
                cluster.signal_nodes(signal.SIGKILL, "storage-3", "storage-6")
                kill_time = time.monotonic()
                wait_until(
                    lambda: try_statement(first, "INSERT INTO scans VALUES (1)") == "success", 40
                )
                gap_seconds = time.monotonic() - kill_time
                if states == {"up"} and gap_seconds > MAX_GAP_SECONDS:
                    failures.append(
                        f"expected a commit within {MAX_GAP_SECONDS} s while four storage nodes are"
                        f" up, actual none for {gap_seconds:.0f} s"
                    )
            finally:
                stop_event.set()
    if failures:
        raise BugFound("; ".join(failures))
    if commit_rate < MIN_COMMIT_RATE:
        raise TriggerMissed(f"the load reached only {commit_rate:.1f} commits/s")


run_reproduction(reproduce_bug)
