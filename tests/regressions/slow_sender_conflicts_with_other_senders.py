"""NOT7: a one-shot sender of a notification conflicts with the other senders on its writer.

A one-shot transaction updates one row, takes 3 s, and notifies. Another client of its writer
inserts into an unrelated table, and notifies another channel. Senders must not conflict. Instead,
the slow one loses and runs twice, and its reservation blocks the other sender for the second
execution. With quorate.max_retries = 0, it gets 40001.

Trigger: both transactions notify. In the control, only the slow one does.
"""
import argparse
import concurrent.futures
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster

EXECUTION_SECONDS = 3
MAX_LATENCY_SECONDS = 1.5
SLOW_QUERY = f"UPDATE invoices SET total = 1; SELECT pg_sleep({EXECUTION_SECONDS}); NOTIFY billing"


def run_senders(cluster: Cluster, insert: str, max_retries: int) -> tuple[float, str | None]:
    """Returns the longest latency of insert, and the SQLSTATE of the slow transaction."""
    slow = cluster.open_connection(options=f"-c quorate.max_retries={max_retries}")
    latencies = []
    with (
        slow
    ), cluster.open_connection() as inserter, concurrent.futures.ThreadPoolExecutor() as pool:
        result = pool.submit(slow.execute, SLOW_QUERY)
        deadline = time.monotonic() + 30
        while not result.done() and time.monotonic() < deadline:
            start_time = time.monotonic()
            inserter.execute(insert)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)
        return max(latencies), getattr(result.exception(), "sqlstate", None)


def reproduce_bug(options: argparse.Namespace) -> None:
    insert = "INSERT INTO scans DEFAULT VALUES" + ("" if options.control else "; NOTIFY scans")
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE invoices (id int PRIMARY KEY, total int)")
            connection.execute("INSERT INTO invoices VALUES (1, 0)")
            connection.execute("CREATE TABLE scans (id bigserial PRIMARY KEY)")
        latency, _ = run_senders(cluster, insert, max_retries=100)
        _, sqlstate = run_senders(cluster, insert, max_retries=0)
    if latency > MAX_LATENCY_SECONDS or sqlstate:
        raise BugFound(
            f"expected every insert within {MAX_LATENCY_SECONDS} s and no conflict, "
            f"actual {latency:.2f} s, and SQLSTATE {sqlstate} without retries"
        )


run_reproduction(reproduce_bug)
