"""After a write under READ COMMITTED, a slow pg_advisory_lock fails but keeps the lock.

The statement's reads were confirmed after the grant. --control grants the lock before the
confirmation is due.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        waiter, holder = cluster.open_connection(), cluster.open_connection()
        holder.execute("CREATE TABLE depots AS SELECT 1 AS id, 0 AS total; CREATE TABLE visits ()")
        holder.execute("SELECT pg_advisory_lock(1)")
        waiter.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO visits DEFAULT VALUES")
        release = threading.Timer(0.05 if options.control else 1, holder.execute,
                                  ["UPDATE depots SET total = 1; SELECT pg_advisory_unlock(1)"])
        release.start()
        try:
            waiter.execute("SELECT pg_advisory_lock(id) FROM depots")
        except psycopg.errors.SerializationFailure:
            waiter.execute("ROLLBACK")
            if waiter.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,):
                raise BugFound("pg_advisory_lock got 40001, but the lock is held") from None
        finally:
            release.join()


run_reproduction(reproduce_bug)
