"""DUR10, DUR11, SCH2, RD4: a writer that cannot register its epoch blocks every schema change.

With 12 storage nodes, writer-2's log has other replicas than log 0. One replica of log 0 has a
stalled disk, and writer-2 has no link to two others. writer-2 restarts. It opens one epoch after
another, registers none, and never lets its log be closed. writer-1 reaches five working replicas of
every group, but its schema changes and remote_apply commits get 08007 after 15 s.

Trigger: writer-2 starts again. In the control, it stays down.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster
from support.node_control import kill_named_nodes, start_named_nodes

STATEMENTS = (
    "CREATE TABLE routes (id int)",
    "SET synchronous_commit = remote_apply; INSERT INTO scans VALUES (1)",
    "INSERT INTO depots VALUES (1)",
)


def execute_statement(cluster: Cluster, statement: str) -> str:
    start_time = time.monotonic()
    try:
        cluster.open_connection().execute(statement)
        return "committed"
    except psycopg.Error as error:
        return f"{error.sqlstate} after {time.monotonic() - start_time:.0f} s"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--storage-nodes", 12) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE scans (id int); CREATE TABLE depots (id int)"
        )
        cluster.run_cli(
            "cluster", "fault", "partition", "storage-3,storage-6", "--peers", "writer-2"
        )
        cluster.run_cli("cluster", "fault", "stall-disk", "storage-1")
        kill_named_nodes(cluster, "writer-2")
        if not options.control:
            start_named_nodes(cluster, "writer-2")
        time.sleep(5)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            outcomes = list(
                pool.map(lambda statement: execute_statement(cluster, statement), STATEMENTS)
            )
    if set(outcomes) != {"committed"}:
        raise BugFound(
            f"expected three commits on writer-1, actual {dict(zip(STATEMENTS, outcomes))}"
        )


run_reproduction(reproduce_bug)
