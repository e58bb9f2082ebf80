"""FEED5, TXN17: the retry of a slow transaction blocks its writer's commits on all published
tables.

A transaction updates one row of `invoices`, takes 3 s, and loses to another update of that row. Its
re-execution reserves its pages. Meanwhile, a client of the same writer inserts rows into `scans`,
which the transaction never uses. Those commits must not wait for it.

Trigger: a publication includes both tables. No slot exists. The control has no publication.

Depends on timing.
"""
import argparse
import concurrent.futures
import time

from harness import BugFound, run_reproduction, start_cluster

EXECUTION_SECONDS = 3
MAX_LATENCY_SECONDS = 1.5
UPDATE = "UPDATE invoices SET total = total + 1 WHERE id = 1"


def reproduce_bug(options: argparse.Namespace) -> None:
    latencies = [0.0]
    with start_cluster(options, "--writers", 2) as cluster:
        slow, inserter, rival = (cluster.open_connection(index) for index in (0, 0, 1))
        slow.execute("CREATE TABLE invoices (id int PRIMARY KEY, total int)")
        slow.execute("INSERT INTO invoices VALUES (1, 0)")
        slow.execute("CREATE TABLE scans (id bigserial PRIMARY KEY)")
        if not options.control:
            slow.execute("CREATE PUBLICATION warehouse FOR TABLE invoices, scans")
        inserter.execute("INSERT INTO scans DEFAULT VALUES")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            result = pool.submit(slow.execute, f"{UPDATE}; SELECT pg_sleep({EXECUTION_SECONDS})")
            time.sleep(0.5)
            rival.execute(UPDATE)
            # The first insert follows the start of the re-execution.
            time.sleep(EXECUTION_SECONDS)
            deadline = time.monotonic() + 30
            while not result.done() and time.monotonic() < deadline:
                start_time = time.monotonic()
                inserter.execute("INSERT INTO scans DEFAULT VALUES")
                latencies.append(time.monotonic() - start_time)
                time.sleep(0.02)
            result.result()
    if max(latencies) > MAX_LATENCY_SECONDS:
        raise BugFound(
            f"expected every insert within {MAX_LATENCY_SECONDS} s, actual {max(latencies):.2f} s"
        )


run_reproduction(reproduce_bug)
