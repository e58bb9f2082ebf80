"""NOT2, NOT3, TXN6: a replay must leave the session with the channels that its statements chose.

With quorate.on_conflict = replay, a block calls a function that runs UNLISTEN *, then runs LISTEN,
and updates a row. A rival updates that row, so the block is replayed. COMMIT succeeds, but the
session receives no notification of that channel. 40001 is a right outcome too, and is retried.

With --control, there is no rival.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until
from psycopg import errors

SCHEMA = """
    CREATE TABLE workers (id int PRIMARY KEY, change_count int);
    INSERT INTO workers VALUES (1, 0);
    CREATE FUNCTION leave_queues() RETURNS void LANGUAGE plpgsql AS 'BEGIN UNLISTEN *; END'"""
UPDATE = "UPDATE workers SET change_count = change_count + 1 WHERE id = 1"


def run_block(worker: psycopg.Connection, rival: psycopg.Connection | None) -> None:
    for statement in ("BEGIN", "SELECT leave_queues()", "LISTEN north", UPDATE):
        worker.execute(statement)
    if rival:
        rival.execute(UPDATE)
    assert worker.execute("COMMIT").statusmessage == "COMMIT"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        worker, rival = cluster.open_connection(), cluster.open_connection()
        rival.execute(SCHEMA)
        notifications = []
        worker.add_notify_handler(notifications.append)
        worker.execute("SET quorate.on_conflict = replay")
        try:
            run_block(worker, None if options.control else rival)
        except errors.SerializationFailure:
            run_block(worker, None)
        rival.execute("NOTIFY north")
        if not wait_until(lambda: worker.execute("SELECT 1") and notifications, 5):
            raise BugFound("expected 1 notification after the committed LISTEN north, got 0 in 5 s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
