"""The page reservation of a short transaction is short, also after another transaction's loss.

A connection loses one transaction, does not retry it, and then loses a different one. The idle
retry of the second must not block another writer's UPDATE. --control omits the first loss.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

TIMEOUT_SECONDS = 8


def lose_transaction(loser: psycopg.Connection, rival: psycopg.Connection, table: str) -> None:
    loser.execute(f"BEGIN; UPDATE {table} SET total = total + 1")
    rival.execute(f"UPDATE {table} SET total = total + 1")
    try:
        loser.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        return
    raise RuntimeError(f"expected 40001 for the update of {table}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        settings = f"-c quorate.read_consistency=strong -c statement_timeout={TIMEOUT_SECONDS}s"
        loser, rival = (cluster.open_connection(index, options=settings) for index in (0, 1))
        for table in ("counters", "inventory"):
            loser.execute(f"CREATE TABLE {table} AS SELECT 0 AS total")
        if not options.control:
            lose_transaction(loser, rival, "counters")
        start_time = time.monotonic()
        lose_transaction(loser, rival, "inventory")
        duration_seconds = time.monotonic() - start_time
        loser.execute("BEGIN; UPDATE inventory SET total = total + 1")
        try:
            rival.execute("UPDATE inventory SET total = total + 1")
        except psycopg.errors.QueryCanceled:
            raise BugFound(f"expected a reservation of at most {2 * duration_seconds + 0.01:.3f} s,"
                           f" but the UPDATE was still blocked after {TIMEOUT_SECONDS} s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
