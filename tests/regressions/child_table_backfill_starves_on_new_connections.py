"""A migration that creates and fills a referencing table got 40001 in every late retry.

Its commit locks the referenced rows, so any concurrent update of one fails it, even of a column
that is no key. No table was recorded for a retry on another connection, so no update waited.

--control retries on the same connection, which reserves the pages.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 6
UPDATE_TIMEOUT_SECONDS = 0.2
MIGRATION = """BEGIN; CREATE TABLE labels (parcel_id int REFERENCES parcels);
               INSERT INTO labels SELECT id FROM parcels"""
UPDATE = "UPDATE parcels SET scans = scans + 1 WHERE id = 7"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster, ThreadPoolExecutor(1) as executor:
        migrator, updater = cluster.open_connection(), cluster.open_connection()
        updater.execute("CREATE TABLE parcels (id int PRIMARY KEY, scans int DEFAULT 0);"
                        "INSERT INTO parcels SELECT generate_series(1, 1000)")
        for _ in range(ATTEMPT_COUNT):
            migrator.execute(MIGRATION)
            update = executor.submit(updater.execute, UPDATE)
            wait([update], timeout=UPDATE_TIMEOUT_SECONDS)
            try:
                migrator.execute("COMMIT")
                return
            except psycopg.errors.SerializationFailure:
                if not options.control:
                    migrator = cluster.open_connection()
            finally:
                update.result()
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
