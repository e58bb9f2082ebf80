"""P4, DUR24: after a bulk load, a one-row INSERT on another writer takes about 25 s.

Trigger: one transaction appends 750 MB to a table that already has more than one leaf. It leaves
all separators of its new leaves to a background transaction. A statement whose snapshot precedes
that transaction follows 100,000 right links, with one page fetch each. The first case injects no
fault. In the second, the loading writer is killed after its commit, so the separators are lost and
the INSERT may come at any later time.

The control waits 10 s after each load, so that its separators are posted.
"""
import os
import signal
import time

from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 300_000
MAX_INSERT_SECONDS = 5


def load_table(connection, table, row_count):
    connection.execute(
        f"INSERT INTO {table} (label) SELECT repeat('x', 2500) FROM generate_series(1, {row_count})"
    )


def measure_insert(connection, table):
    start_time = time.monotonic()
    connection.execute(f"INSERT INTO {table} (label) VALUES ('one row')")
    return time.monotonic() - start_time


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2, "--writer-threads", 3) as cluster:
        loader, other = cluster.open_connection(0), cluster.open_connection(1)
        loader_pid = cluster.get_nodes()["writer-1"]["pid"]
        durations = {}
        for table, kills_loader in [("no_fault", False), ("loader_killed", True)]:
            loader.execute(f"CREATE TABLE {table} (id bigserial PRIMARY KEY, label text)")
            load_table(loader, table, 100)
            load_table(loader, table, ROW_COUNT)
            if options.control:
                time.sleep(10)
            if kills_loader:
                os.kill(loader_pid, signal.SIGKILL)
                time.sleep(3)
            durations[table] = round(measure_insert(other, table), 2)
        print(durations)
        if max(durations.values()) > MAX_INSERT_SECONDS:
            raise BugFound(
                f"expected each INSERT within {MAX_INSERT_SECONDS} s; actual: {durations}"
            )


run_reproduction(reproduce_bug)
