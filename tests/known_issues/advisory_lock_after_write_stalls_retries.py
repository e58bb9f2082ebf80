"""Eight clients that update one row and then take one advisory lock stall for seconds.

Each READ COMMITTED transaction takes 20 ms, and is retried at once after 40001. A retry that waits
for the lock keeps its reservation of the row, for which the holder of the lock waits.

--control takes the lock before the update.

Depends on timing.
"""
import argparse
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

CLIENT_COUNT = 8
DURATION_SECONDS = 15
MIN_COMMIT_COUNT = 100
STATEMENTS = ["UPDATE stock SET parcel_count = parcel_count + 1", "SELECT pg_advisory_xact_lock(1)"]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE stock (id int PRIMARY KEY, parcel_count int);"
            "INSERT INTO stock VALUES (1, 0)")
        deadline = time.monotonic() + DURATION_SECONDS

        def count_commits(client_index: int) -> int:
            connection = cluster.open_connection(client_index % 2)
            commit_count = 0
            while time.monotonic() < deadline:
                try:
                    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                    for statement in STATEMENTS[::-1] if options.control else STATEMENTS:
                        connection.execute(statement)
                    time.sleep(0.02)
                    connection.execute("COMMIT")
                    commit_count += 1
                except errors.SerializationFailure:
                    connection.execute("ROLLBACK")
            return commit_count

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            commit_count = sum(pool.map(count_commits, range(CLIENT_COUNT)))
        print(f"{commit_count} commits")
        if commit_count < MIN_COMMIT_COUNT:
            raise BugFound(f"expected at least {MIN_COMMIT_COUNT} commits, got {commit_count}")


run_reproduction(reproduce_bug)
