"""A transaction that is no retry held an unused advisory lock for as long as it awaited another.

A session loses twice after it has taken lock 1 and waited 4 s for lock 2. Its next transaction uses
no lock, but takes lock 1 early and then waits for lock 2. A third session that needs only lock 1
got 55P03 after 6 s, although docs/locks.md releases unused locks after 2 s.

--control omits the losses' request for lock 1.
"""
import argparse
import contextlib
import threading
import time

from harness import BugFound, TriggerMissed, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = "CREATE TABLE stock AS SELECT 0 AS parcel_count; CREATE TABLE routes (id int)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        loser, holder, other = (cluster.open_connection(index % 2) for index in range(3))
        holder.execute(SCHEMA)
        for _ in range(2):
            holder.execute("SELECT pg_advisory_lock(2)")
            loser.execute("BEGIN; SELECT * FROM stock")
            if not options.control:
                loser.execute("SELECT pg_advisory_xact_lock(1)")
            holder.execute("UPDATE stock SET parcel_count = parcel_count + 1")
            timer = threading.Timer(4, holder.execute, ["SELECT pg_advisory_unlock(2)"])
            timer.start()
            with contextlib.suppress(errors.SerializationFailure):
                loser.execute("SELECT pg_advisory_xact_lock(2)")
                loser.execute("UPDATE stock SET parcel_count = 0")
                loser.execute("COMMIT")
                raise TriggerMissed("expected 40001, got a commit")
            loser.execute("ROLLBACK")
            timer.join()
        holder.execute("SELECT pg_advisory_lock(2)")
        thread = threading.Thread(target=loser.execute, args=["BEGIN; SELECT * FROM routes"])
        thread.start()
        time.sleep(0.5)
        try:
            other.execute("SET lock_timeout = '6s'")
            other.execute("SELECT pg_advisory_xact_lock(1)")
        except errors.LockNotAvailable:
            raise BugFound("expected the unused lock 1 within 6 s, got 55P03") from None
        finally:
            holder.execute("SELECT pg_advisory_unlock(2)")
            thread.join()


run_reproduction(reproduce_bug)
