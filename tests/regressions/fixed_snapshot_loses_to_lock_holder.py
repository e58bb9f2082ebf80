"""A transaction that waits for an advisory lock at a fixed snapshot loses in every attempt.

Before each attempt, a rival takes the lock. It updates the row once the attempt waits.
Expected: a retry commits, and a transaction that is no retry does not keep the lock.
--control omits the rival's update.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from late_advisory_lock_outlasts_reservation import ATTEMPT_COUNT, LOCK, UPDATE


def run_attempt(client: psycopg.Connection, rival: psycopg.Connection, first_sql: str,
                rival_sql: str = UPDATE) -> bool:
    """Returns whether the transaction of client has committed."""
    def commit_rival() -> None:
        wait_until(lambda: rival.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30)
        rival.execute(rival_sql)
        rival.execute("SELECT pg_advisory_unlock(1)")

    rival.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor(1) as executor:
        rival_result = executor.submit(commit_rival)
        try:
            for sql in (first_sql, LOCK, f"{UPDATE} RETURNING quantity", "COMMIT"):
                client.execute(sql)
            return True
        except psycopg.errors.SerializationFailure:
            client.execute("ROLLBACK")
            return False
        finally:
            rival_result.result()


def check_unused_lock_is_released(cluster: Cluster, rival: psycopg.Connection) -> None:
    with cluster.open_connection(0) as client:
        for _ in range(2):
            run_attempt(client, rival, "BEGIN; TABLE stock")
        client.execute("BEGIN; TABLE stock")
        try_lock = "SELECT WHERE pg_try_advisory_xact_lock(1)"
        if not wait_until(lambda: rival.execute(try_lock).rowcount, 30):
            raise BugFound("expected lock 1 to be free, but an idle transaction holds it")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        rival = cluster.open_connection(1)
        rival.execute("CREATE TABLE stock AS SELECT 0 AS quantity")
        rival_sql = "SELECT" if options.control else UPDATE
        for on_conflict, first_sql in (
            ("error", "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE stock"),
            ("error", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE stock"),
            ("replay", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE stock"),
            ("replay", f"BEGIN ISOLATION LEVEL READ COMMITTED; {UPDATE}"),
        ):
            client = cluster.open_connection(0, options=f"-c quorate.on_conflict={on_conflict}")
            attempts = (run_attempt(client, rival, first_sql, rival_sql)
                        for _ in range(ATTEMPT_COUNT))
            if not any(attempts):
                raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} "
                               f"attempts of {first_sql!r} with on_conflict={on_conflict}")
        check_unused_lock_is_released(cluster, rival)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
