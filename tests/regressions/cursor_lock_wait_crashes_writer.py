"""A writer aborts when a cursor or a named portal with a row limit waits for an advisory lock.

JDBC uses such a portal for every query in a block if it has a fetch size. --control releases the
lock before the request.
"""
import argparse
import threading

import psycopg

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        holder, waiter = cluster.open_connection(1), cluster.open_connection(0)
        holder.execute("SELECT pg_advisory_lock(1)")
        release = threading.Timer(1, holder.execute, ["SELECT pg_advisory_unlock(1)"])
        release.start()
        if options.control:
            release.join()
        waiter.execute("BEGIN")
        waiter.execute("DECLARE c CURSOR FOR SELECT pg_advisory_xact_lock(1)")
        try:
            waiter.execute("FETCH c")
        except psycopg.OperationalError as error:

            def list_stopped_nodes() -> list[str]:
                return [name for name, node in cluster.get_nodes().items() if not node["pid"]]

            if not wait_until(list_stopped_nodes, 10):
                raise
            raise BugFound(f"expected the lock, actual exit of {list_stopped_nodes()}") from error
        waiter.execute("COMMIT")


run_reproduction(reproduce_bug)
