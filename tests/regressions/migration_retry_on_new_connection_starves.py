"""Every retry of a table swap got 40001 beside an insert, if each had a new connection.

--control retries on the same connection, which makes the insert wait.

Depends on timing.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 4
SWAP = """BEGIN; CREATE TABLE spare AS SELECT id FROM parcel;
          DROP TABLE parcel; ALTER TABLE spare RENAME TO parcel"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster, ThreadPoolExecutor(1) as executor:
        migrator, inserter = cluster.open_connection(), cluster.open_connection()
        migrator.execute(
            "CREATE TABLE parcel AS SELECT generate_series(1, 40000) id, repeat('x', 2300)"
        )
        for _ in range(ATTEMPT_COUNT):
            migrator.execute(SWAP)
            insert = executor.submit(inserter.execute, "INSERT INTO parcel VALUES (0)")
            wait([insert], timeout=0.4)
            try:
                migrator.execute("COMMIT")
                return
            except psycopg.errors.SerializationFailure:
                if not options.control:
                    migrator = cluster.open_connection()
            finally:
                insert.result()
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
