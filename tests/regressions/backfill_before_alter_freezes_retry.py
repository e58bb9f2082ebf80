"""Under READ COMMITTED, a migration whose backfill has lost must get its freeze in the retry.

The ALTER TABLE after the backfill tries to move the snapshot. If it reported the conflict, no
commit would record the lost migration. --control uses REPEATABLE READ.
"""
import argparse
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 6
# Beyond the window of an ordinary retry, which reserves its pages.
RETRY_DELAY_SECONDS = 1.5
UPDATE_TIMEOUT_SECONDS = 0.3
SCHEMA = "CREATE TABLE parcels AS SELECT generate_series(1, 1000) id, 1 AS kilos, 0 AS grams"


def reproduce_bug(options: argparse.Namespace) -> None:
    isolation = "REPEATABLE READ" if options.control else "READ COMMITTED"
    with start_cluster(options, "--writers", 1) as cluster, ThreadPoolExecutor(1) as executor:
        clerk = cluster.open_connection()
        clerk.execute(SCHEMA)
        for _ in range(ATTEMPT_COUNT):
            with cluster.open_connection() as migrator:
                migrator.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                migrator.execute("UPDATE parcels SET grams = 1000 * kilos")
                update = executor.submit(clerk.execute, "UPDATE parcels SET id = -id WHERE id < 2")
                wait([update], timeout=UPDATE_TIMEOUT_SECONDS)
                try:
                    migrator.execute("ALTER TABLE parcels DROP kilos")
                    migrator.execute("COMMIT")
                    return
                except psycopg.errors.SerializationFailure:
                    migrator.execute("ROLLBACK")
                finally:
                    update.result()
            time.sleep(RETRY_DELAY_SECONDS)
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
