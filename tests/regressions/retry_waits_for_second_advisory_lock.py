"""A transaction that waits for its second advisory lock at a fixed snapshot loses in every attempt.

Before each attempt, a rival takes that lock. It updates the row once the attempt waits.
Expected: a retry commits, and leaves no lock behind. --control omits the rival's update.
"""
import argparse

from fixed_snapshot_loses_to_lock_holder import run_attempt
from harness import BugFound, run_reproduction, start_cluster
from late_advisory_lock_outlasts_reservation import ATTEMPT_COUNT, UPDATE

FIRST_STATEMENTS = [
    "SELECT pg_advisory_xact_lock(100)",
    "SELECT pg_advisory_xact_lock(100 + {})",
    "SELECT pg_try_advisory_xact_lock(100)",
    "SELECT FROM jobs FOR UPDATE SKIP LOCKED",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        rival = cluster.open_connection(1)
        rival.execute("CREATE TABLE stock AS SELECT 0 AS quantity; CREATE TABLE jobs AS SELECT 1")
        for statement in FIRST_STATEMENTS:
            client = cluster.open_connection(0)
            first_sql = f"BEGIN ISOLATION LEVEL SERIALIZABLE; {statement}; TABLE stock"
            rival_sql = "SELECT" if options.control else UPDATE
            if not any(run_attempt(client, rival, first_sql.format(index), rival_sql)
                       for index in range(ATTEMPT_COUNT)):
                raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} "
                               f"attempts of {first_sql!r}")
            locks = client.execute("SELECT objid FROM pg_locks WHERE locktype = 'advisory'")
            if locks.rowcount:
                raise BugFound(f"expected no lock after the commit, actual {locks.fetchall()}")


run_reproduction(reproduce_bug)
