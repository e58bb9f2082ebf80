"""Under READ COMMITTED, every late retry of a migration of a small table got 40001.

An insert after the first statement failed a later one, before the commit that would record the lost
migration. So no retry was recognized, and no insert waited.

--control uses REPEATABLE READ, under which the second attempt commits.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

ATTEMPT_COUNT = 6
INSERT_TIMEOUT_SECONDS = 0.3
LOCK = "LOCK TABLE parcels"
BACKFILL = ["ALTER TABLE parcels ADD grams int", "UPDATE parcels SET grams = 1000 * kilos",
            "ALTER TABLE parcels DROP kilos"]
SWAP = ["CREATE TABLE spare (LIKE parcels)", "INSERT INTO spare TABLE parcels",
        "DROP TABLE parcels", "ALTER TABLE spare RENAME TO parcels"]
MIGRATIONS = [
    BACKFILL,
    SWAP,
    [LOCK, *BACKFILL],
    [LOCK, *SWAP],
    [LOCK, "CREATE TABLE spare AS TABLE parcels", *SWAP[2:]],
    [LOCK, "ALTER TABLE parcels ALTER kilos TYPE bigint"],
]


def retry_migration(cluster: Cluster, isolation: str, statements: list[str]) -> None:
    with cluster.open_connection() as inserter, ThreadPoolExecutor(1) as executor:
        inserter.execute("DROP TABLE IF EXISTS parcels;"
                         "CREATE TABLE parcels AS SELECT generate_series(1, 1000) id, 1 AS kilos")
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            with cluster.open_connection() as migrator:
                migrator.execute(f"BEGIN ISOLATION LEVEL {isolation}")
                migrator.execute(statements[0])
                insert = executor.submit(inserter.execute, "INSERT INTO parcels (id) VALUES (0)")
                wait([insert], timeout=INSERT_TIMEOUT_SECONDS)
                try:
                    for statement in [*statements[1:], "COMMIT"]:
                        migrator.execute(statement)
                except psycopg.errors.SerializationFailure:
                    migrator.execute("ROLLBACK")
                    continue
                finally:
                    insert.result()
            row_count = inserter.execute("SELECT FROM parcels WHERE id = 0").rowcount
            if row_count != attempt_number:
                raise BugFound(f"expected {attempt_number} inserted rows, actual {row_count}")
            return
        raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts of {statements}")


def reproduce_bug(options: argparse.Namespace) -> None:
    isolation = "REPEATABLE READ" if options.control else "READ COMMITTED"
    with start_cluster(options, "--writers", 1) as cluster:
        for statements in MIGRATIONS:
            retry_migration(cluster, isolation, statements)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
