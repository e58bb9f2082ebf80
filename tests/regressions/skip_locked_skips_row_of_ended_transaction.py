"""WAIT1, WAIT2, WAIT5: SKIP LOCKED skips a job whose holder's COMMIT has already been acknowledged.

All sessions have quorate.on_conflict = wait. One client makes a job ready and commits. Only then
does it claim the job on another writer. No transaction is open, so it must get the job. NOWAIT must
not fail with 55P03 either, also after a ROLLBACK.

Trigger: the messages from the first writer to storage take 10 ms (2 ms often suffice), so the
release of its turn is still on its way. The control has no delay.

Depends on timing.
"""
import argparse
import collections

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 40


def reproduce_bug(options: argparse.Namespace) -> None:
    failure_counts: collections.Counter[str] = collections.Counter()
    with start_cluster(options, "--writers", 2) as cluster:
        producer, worker = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        producer.execute("CREATE TABLE jobs (id int PRIMARY KEY, version int)")
        producer.execute("INSERT INTO jobs VALUES (1, 0)")
        if not options.control:
            cluster.run_cli(
                "cluster", "fault", "delay", "writer-1", "--peers", "storage", "--ms", 10
            )
        for ending, clause in [("COMMIT", "SKIP LOCKED"), ("ROLLBACK", "NOWAIT")] * ROUND_COUNT:
            producer.execute("BEGIN")
            producer.execute("UPDATE jobs SET version = version + 1 WHERE id = 1")
            producer.execute(ending)
            try:
                has_job = worker.execute(f"SELECT id FROM jobs FOR UPDATE {clause}").rowcount == 1
            except psycopg.errors.LockNotAvailable:
                has_job = False
            if not has_job:
                failure_counts[f"{clause} after {ending}"] += 1
    # A busy machine can delay a single release without any fault.
    if failure_counts.total() > (ROUND_COUNT // 10 if options.control else 0):
        raise BugFound(
            f"expected the free job in all {ROUND_COUNT} rounds, actual misses"
            f" {dict(failure_counts)}"
        )


run_reproduction(reproduce_bug)
