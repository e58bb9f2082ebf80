"""P5, DUR8: without a quorum of disks, the waiter for a named lock got no answer.

The holder has left, but its release cannot commit while three disks are full. The waiter must get
57P03, as every other write does, and leave no request behind. --control kills those nodes instead.
"""
import argparse
import concurrent.futures
import signal

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

NODES = ("storage-1", "storage-2", "storage-3")
TIMEOUT_SECONDS = 60
LOCKS = ("SELECT pg_advisory_xact_lock(1)", "LOCK TABLE parcels")


def can_take_locks(cluster: Cluster) -> bool:
    try:
        with cluster.open_connection(1, options="-c lock_timeout=1000") as connection:
            connection.execute("; ".join(["BEGIN", *LOCKS, "COMMIT"]))
    except psycopg.OperationalError:
        return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        holder = cluster.open_connection(0)
        holder.execute("CREATE TABLE parcels (id int)")
        holder.execute("; ".join(["BEGIN", *LOCKS]))
        observer = cluster.open_connection(0)
        pool = concurrent.futures.ThreadPoolExecutor()
        waiters = {
            lock: pool.submit(
                cluster.open_connection(1).execute,
                f"BEGIN; {lock}; INSERT INTO parcels VALUES (1); COMMIT",
            )
            for lock in LOCKS
        }
        count_sql = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        if not wait_until(lambda: observer.execute(count_sql).fetchone()[0] == len(LOCKS), 30):
            raise RuntimeError(f"expected {len(LOCKS)} waiters in pg_locks")
        if options.control:
            cluster.signal_nodes(signal.SIGKILL, *NODES)
        else:
            cluster.run_cli("cluster", "fault", "fill-disk", ",".join(NODES))
        holder.close()
        concurrent.futures.wait(waiters.values(), TIMEOUT_SECONDS)
        if pending := [lock for lock, waiter in waiters.items() if not waiter.done()]:
            raise BugFound(f"expected 57P03 within {TIMEOUT_SECONDS} s, got no answer to {pending}")
        for lock, waiter in waiters.items():
            if not isinstance(waiter.exception(), psycopg.errors.CannotConnectNow):
                raise BugFound(f"expected 57P03 from {lock!r}, actual {waiter.exception()!r}")
        if options.control:
            cluster.start_nodes()
        else:
            cluster.run_cli("cluster", "fault", "heal")
        if not wait_until(lambda: can_take_locks(cluster), TIMEOUT_SECONDS):
            raise BugFound(f"expected free locks within {TIMEOUT_SECONDS} s of the recovery")


run_reproduction(reproduce_bug)
