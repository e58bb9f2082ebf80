"""DUR10, DUR11: one full disk beside failed links makes every writer give up its epoch.

The writers have direct links to storage-1 to storage-4, and none to the other two nodes. Then the
disk of storage-1 becomes full. It still votes, and storage-5 and storage-6 copy the log entries
from their peers, so commits and reads succeed. After 7 s, every writer gives up its epoch in favour
of healthier writers, of which there are none. All writes and reads get 57P03 until a fault ends.

Trigger: the full disk. The control has only the failed links.
"""
import argparse
import collections
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

FAULT_SECONDS = 12
STATEMENTS = {"write": "INSERT INTO scans VALUES (1)", "read": "SELECT count(*) FROM scans"}


def execute_statements(connections: list[psycopg.Connection]) -> collections.Counter[str]:
    outcomes: collections.Counter[str] = collections.Counter()
    for connection in connections:
        for kind, statement in STATEMENTS.items():
            try:
                connection.execute(statement)
                outcomes[f"{kind} succeeded"] += 1
            except psycopg.Error as error:
                outcomes[f"{kind} {error.sqlstate or 'lost its connection'}"] += 1
    return outcomes


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        connections = [cluster.open_connection(index) for index in range(2)]
        connections[0].execute("CREATE TABLE scans (parcel_id int)")
        cluster.run_cli(
            "cluster", "fault", "partition", "storage-5,storage-6", "--peers", "writers")
        if not options.control:
            cluster.run_cli("cluster", "fault", "fill-disk", "storage-1")
        deadline = time.monotonic() + FAULT_SECONDS
        while time.monotonic() < deadline:
            execute_statements(connections)
            time.sleep(0.1)
        outcomes = execute_statements(connections)
        if not outcomes["write succeeded"] or not outcomes["read succeeded"]:
            raise BugFound(f"expected a writer that commits and reads after {FAULT_SECONDS} s, "
                           f"actual {dict(outcomes)}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
