"""WAIT11: after the loss of one zone, a deadlock of two rows is never detected.

All sessions have quorate.on_conflict = wait. Two transactions ask for one row at about the same
time. The younger gets four grants, and the older keeps the other two. The storage nodes of one zone
then fail, which leaves two grants to each. When the holder asks for a row of the waiter, neither
gets 40P01.

A delay only fixes the order in which the claims arrive, and is removed before the failure.
Trigger: the loss of the zone. The control omits it.

Depends on timing.
"""
import argparse
import concurrent.futures
import signal
import time

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

TIMEOUT_SECONDS = 20


def update_row(connection: psycopg.Connection, row_id: int) -> str | None:
    """Returns the SQLSTATE of a failure."""
    try:
        connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {row_id}")
    except psycopg.Error as error:
        return error.sqlstate
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    settings = f"-c quorate.on_conflict=wait -c statement_timeout={TIMEOUT_SECONDS}s"
    with start_cluster(options, "--writers", 2) as cluster:
        storage = {
            name: node["zone"]
            for name, node in cluster.get_nodes().items()
            if node["role"] != "writer"
        }
        older, younger = (cluster.open_connection(index, options=settings) for index in (0, 1))
        older.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        older.execute("INSERT INTO accounts VALUES (1, 0), (2, 0)")
        older.execute("BEGIN")
        younger.execute("BEGIN")
        update_row(older, 1)
        far_nodes = ",".join(name for name, zone in storage.items() if zone != "c")
        cluster.run_cli("cluster", "fault", "delay", "writer-1", "--peers", far_nodes, "--ms", 150)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            older_result = pool.submit(update_row, older, 2)
            time.sleep(0.05)
            if update_row(younger, 2) or older_result.done():
                raise TriggerMissed("the younger transaction did not get row 2 first")
            cluster.run_cli("cluster", "fault", "heal")
            time.sleep(1)
            if not options.control:
                zone_nodes = [name for name, zone in storage.items() if zone == "a"]
                cluster.signal_nodes(signal.SIGKILL, *zone_nodes)
            time.sleep(1)
            sqlstates = [update_row(younger, 1), older_result.result()]
    if "40P01" not in sqlstates:
        raise BugFound(
            f"expected 40P01 for one transaction, actual {sqlstates} "
            f"(57014 is the statement_timeout of {TIMEOUT_SECONDS} s)"
        )


run_reproduction(reproduce_bug)
