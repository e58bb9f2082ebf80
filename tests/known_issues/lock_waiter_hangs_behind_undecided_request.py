"""A lock waiter on a healthy writer hangs behind a request of a writer without a quorum.

With nine storage nodes, four full disks stall only the log of writer-3. A new request of the
same key there wins the votes on the lock's page and stays undecided. The holder's release then
loses to it, and the waiter on writer-2 gets neither the lock nor an error.

Depends on timing. --control omits the request on writer-3.
"""
import argparse
import concurrent.futures
import time

from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

NODES = "storage-4,storage-5,storage-7,storage-9"
LOCK = "SELECT pg_advisory_xact_lock(1)"
TIMEOUT_SECONDS = 30


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3, "--storage-nodes", 9, "--segments", 4) as cluster:
        holder, other = cluster.open_connection(0), cluster.open_connection(0)
        requester = cluster.open_connection(2)
        holder.execute("CREATE TABLE parcels (id int)")
        holder.execute(f"BEGIN; {LOCK}")
        pool = concurrent.futures.ThreadPoolExecutor()
        waiter = pool.submit(cluster.open_connection(1).execute, LOCK)
        time.sleep(4)
        cluster.run_cli("cluster", "fault", "fill-disk", NODES)
        # The nodes report a full disk only after a write.
        other.execute("INSERT INTO parcels VALUES (1)")
        cluster.open_connection(1).execute("INSERT INTO parcels VALUES (2)")
        if not options.control:
            pool.submit(requester.execute, LOCK)
        time.sleep(12)
        if waiter.done():
            raise TriggerMissed(f"the waiter has ended before the release: {waiter.exception()}")
        holder.execute("COMMIT")
        if concurrent.futures.wait([waiter], TIMEOUT_SECONDS).not_done:
            raise BugFound(f"expected the lock or 57P03 within {TIMEOUT_SECONDS} s, got no answer")


run_reproduction(reproduce_bug)
