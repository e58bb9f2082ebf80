"""A retry keeps its page reservation while it waits for an advisory lock, and blocks the holder.

Under READ COMMITTED, a transfer locks its source, updates a counter, locks its destination and
updates the counter again. A deposit locks that destination, updates the counter and commits.
The COMMIT of the deposit waits for the reservation of the transfer's retry, which waits for the
lock of the deposit. Nobody gets 40P01, and the reservation expires. The wait counts towards the
next reservation, so each retry blocks the deposit and all other writers of the page twice as long.

--control takes both locks of the transfer before its first UPDATE, from the first retry on.

Depends on timing.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

UPDATE = "UPDATE counters SET total = total + 1 WHERE id = 1"
LOCK_SOURCE = "SELECT pg_advisory_xact_lock(1)"
LOCK_DESTINATION = "SELECT pg_advisory_xact_lock(2)"
MAX_ATTEMPT_COUNT = 9
MAX_COMMIT_SECONDS = 5


def finish_transfer(connection: psycopg.Connection, statements: list[str]) -> bool:
    try:
        for statement in [*statements, "COMMIT"]:
            connection.execute(statement)
    except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
        connection.execute("ROLLBACK")
        return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        transfer, deposit = cluster.open_connection(0), cluster.open_connection(1)
        deposit.execute("CREATE TABLE counters (id int PRIMARY KEY, total int)")
        deposit.execute("INSERT INTO counters VALUES (1, 0)")
        durations = []
        with concurrent.futures.ThreadPoolExecutor() as executor:
            for attempt_index in range(MAX_ATTEMPT_COUNT):
                locks_first = options.control and attempt_index > 0
                transfer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                transfer.execute(LOCK_SOURCE)
                if not locks_first:
                    transfer.execute(UPDATE)
                deposit.execute("BEGIN")
                deposit.execute(LOCK_DESTINATION)
                statements = [LOCK_DESTINATION, UPDATE] + [UPDATE] * locks_first
                future = executor.submit(finish_transfer, transfer, statements)
                time.sleep(0.05)
                start_time = time.monotonic()
                finish_transfer(deposit, [UPDATE])
                durations.append(round(time.monotonic() - start_time, 2))
                if future.result(timeout=20) or durations[-1] > MAX_COMMIT_SECONDS:
                    break
        if max(durations) > MAX_COMMIT_SECONDS:
            raise BugFound(
                f"expected a commit or an error within {MAX_COMMIT_SECONDS} s, actual durations "
                f"of the lock holder's UPDATE and COMMIT: {durations} s"
            )


run_reproduction(reproduce_bug)
