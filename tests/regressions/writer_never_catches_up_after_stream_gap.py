"""DUR10, DUR11, F2, SCH2: after one gap in the entry stream, a distant writer never serves again.

The storage nodes' messages reach writer-2 after 100 ms, and writer-1 commits about 5 MB/s. writer-2
keeps up through the stream. The link from writer-1 then fails for 0.3 s. From then on writer-2
drops every streamed entry, and fetches only 256 KiB per round trip. It answers 57P03 for as long as
the load lasts, and keeps its epoch, so schema changes on writer-1 get 08007.

Trigger: the failure of 0.3 s. The control omits it.
"""
import argparse
import collections
import concurrent.futures
import itertools
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

CLIENT_COUNT = 4
# Each commit has 50 KB of redo.
COMMIT_INTERVAL_SECONDS = 0.04
RECOVERY_SECONDS = 20
QUERY_COUNT = 20


def update_rows(cluster: Cluster, table_index: int, stop_event: threading.Event) -> None:
    connection = cluster.open_connection()
    start_time = time.monotonic()
    for count in itertools.count():
        if stop_event.wait(start_time + count * COMMIT_INTERVAL_SECONDS - time.monotonic()):
            return
        connection.execute(f"UPDATE labels_{table_index} SET body = repeat('{count % 10}', 1000)")


def execute_statement(connection: psycopg.Connection, statement: str) -> str:
    try:
        connection.execute(statement)
        return "success"
    except psycopg.Error as error:
        return str(error.sqlstate)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        administrator = cluster.open_connection()
        for index in range(CLIENT_COUNT):
            administrator.execute(
                f"""CREATE TABLE labels_{index} (id int PRIMARY KEY, body text);
                    INSERT INTO labels_{index} SELECT generate_series(1, 50), repeat('x', 1000)"""
            )
        reader = cluster.open_connection(1, options="-c quorate.outage_timeout=0")
        cluster.run_cli("cluster", "fault", "delay", "storage", "--peers", "writer-2", "--ms", 100)
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [
                pool.submit(update_rows, cluster, index, stop_event)
                for index in range(CLIENT_COUNT)
            ]
            try:
                time.sleep(3)
                if not options.control:
                    cluster.run_cli(
                        "cluster",
                        "fault",
                        "partition",
                        "writer-1",
                        "--peers",
                        "writer-2",
                        "--one-way",
                    )
                    time.sleep(0.3)
                    cluster.run_cli("cluster", "fault", "heal", "writer-1")
                time.sleep(RECOVERY_SECONDS)
                query_outcomes = collections.Counter(
                    execute_statement(reader, "SELECT count(*) FROM labels_0")
                    for _ in range(QUERY_COUNT)
                )
                change_outcome = execute_statement(administrator, "CREATE TABLE routes (id int)")
            finally:
                stop_event.set()
        for future in futures:
            future.result()
    if query_outcomes["success"] < QUERY_COUNT or change_outcome != "success":
        raise BugFound(
            f"expected success {RECOVERY_SECONDS} s after the link's repair, actual"
            f" {dict(query_outcomes)} for queries on writer-2, and {change_outcome} for CREATE"
            " TABLE on writer-1"
        )


run_reproduction(reproduce_bug)
