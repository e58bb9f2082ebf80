"""After 64 other schema changes have lost, every late retry of a migration got 40001.

LostMigrations keeps 64 entries for 5 minutes, and discarded each further one. A job that copies and
truncates a staging table has a batch number in its text, so each of its losses takes an entry. A
table swap that is retried on new connections then never got its freeze.

--control lets 8 batches lose.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

ATTEMPT_COUNT = 4
SWAP = """BEGIN; CREATE TABLE spare AS SELECT id FROM parcels;
          DROP TABLE parcels; ALTER TABLE spare RENAME TO parcels"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster, ThreadPoolExecutor(1) as executor:
        inserter = cluster.open_connection()
        inserter.execute("""CREATE TABLE parcels (id int); CREATE TABLE staging (id int);
                            CREATE TABLE archive (id int, batch int)""")

        def run_beside_insert(migration: str, table: str) -> bool:
            """Returns whether migration has committed."""
            with cluster.open_connection() as migrator:
                migrator.execute(migration)
                insert = executor.submit(inserter.execute, f"INSERT INTO {table} VALUES (0)")
                wait([insert], timeout=0.4)
                try:
                    migrator.execute("COMMIT")
                    return True
                except psycopg.errors.SerializationFailure:
                    return False
                finally:
                    insert.result()

        for batch in range(8 if options.control else 64):
            if run_beside_insert(
                f"BEGIN; INSERT INTO archive SELECT id, {batch} FROM staging; TRUNCATE staging",
                "staging",
            ):
                raise TriggerMissed(f"batch {batch} has committed")
        if not any(run_beside_insert(SWAP, "parcels") for _ in range(ATTEMPT_COUNT)):
            raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
