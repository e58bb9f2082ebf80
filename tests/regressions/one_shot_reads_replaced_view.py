"""After its fifth advisory lock, a one-shot transaction commits a value from a replaced view.

The previous holder of that lock has replaced the view. --control takes four locks.
"""
import argparse
import concurrent.futures

import psycopg

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        waiter, holder = cluster.open_connection(0), cluster.open_connection(1)
        holder.execute("CREATE VIEW tariff AS SELECT 1 AS price; CREATE TABLE charges (price int)")
        holder.execute("SELECT pg_advisory_lock(5)")
        lock_keys = range(2 if options.control else 1, 6)
        message = (
            "BEGIN ISOLATION LEVEL READ COMMITTED;"
            + "".join(f"SELECT pg_advisory_xact_lock({key});" for key in lock_keys)
            + "INSERT INTO charges SELECT price FROM tariff; COMMIT"
        )
        future = concurrent.futures.ThreadPoolExecutor().submit(waiter.execute, message)
        assert wait_until(
            lambda: holder.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall(), 20
        )
        holder.execute("CREATE OR REPLACE VIEW tariff AS SELECT 2 AS price")
        holder.execute("SELECT pg_advisory_unlock(5)")
        try:
            future.result(20)
        except psycopg.errors.SerializationFailure:
            return
        rows = waiter.execute("TABLE charges").fetchall()
    if rows != [(2,)]:
        raise BugFound(f"expected [(2,)] or 40001, actual {rows}")


run_reproduction(reproduce_bug)
