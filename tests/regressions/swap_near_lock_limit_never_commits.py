"""No prompt retry commits the swap of a table of about 280 MB beside 100 inserts per second.

The control uses a larger table, of about 400 MB, which is frozen instead of locked.
"""
import argparse
import itertools
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 6
COLUMNS = "(id bigint PRIMARY KEY, mass int, note text)"
SWAP = ["BEGIN", f"CREATE TABLE copy {COLUMNS}", "INSERT INTO copy TABLE parcel",
        "DROP TABLE parcel", "ALTER TABLE copy RENAME TO parcel", "COMMIT"]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--cache-mb", 700) as cluster:
        migrator, application = cluster.open_connection(0), cluster.open_connection(1)
        migrator.execute(f"CREATE TABLE parcel {COLUMNS}")
        for first_id in range(0, 150_000 if options.control else 105_000, 5000):
            migrator.execute(
                "INSERT INTO parcel SELECT id, 0, repeat('x', 2300)"
                f" FROM generate_series({first_id}, {first_id + 4999}) id"
            )
        is_stopped = threading.Event()

        def insert_rows() -> None:
            for row_id in itertools.count(1_000_000):
                if is_stopped.wait(0.01):
                    return
                application.execute(f"INSERT INTO parcel VALUES ({row_id})")

        thread = threading.Thread(target=insert_rows)
        thread.start()
        try:
            for attempt in range(ATTEMPT_COUNT):
                try:
                    for statement in SWAP:
                        migrator.execute(statement)
                    print(f"attempt {attempt + 1} committed")
                    return
                except psycopg.errors.SerializationFailure:
                    migrator.execute("ROLLBACK")
        finally:
            is_stopped.set()
            thread.join()
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
