"""A simple query of many INSERTs must not hold the syntax trees of all of them.

With --control, the same statements are sent in 50 messages of one transaction.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.memory import get_memory_mib

STATEMENT_COUNT = 50_000
MAX_GROWTH_FACTOR = 80


def reproduce_bug(options: argparse.Namespace) -> None:
    statement = "INSERT INTO scans VALUES(100000,1,'x');"
    message_count = 50 if options.control else 1
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (id int, depot_id int, code text)")
        connection.execute("BEGIN")
        initial_mib = get_memory_mib(process_id, "VmRSS")
        for _ in range(message_count):
            connection.execute(statement * (STATEMENT_COUNT // message_count))
        growth_mib = get_memory_mib(process_id, "VmHWM") - initial_mib
    growth_factor = growth_mib * 2**20 // (len(statement) * STATEMENT_COUNT)
    if growth_factor > MAX_GROWTH_FACTOR:
        raise BugFound(
            f"expected at most {MAX_GROWTH_FACTOR} bytes of memory per byte of SQL,"
            f" actual {growth_factor} ({growth_mib} MiB)"
        )


run_reproduction(reproduce_bug)
