"""A migration checked rows with a new constraint, and discarded a concurrent row that violates it.

If the insert is first, the migration must fail. Otherwise the insert must fail, or its row stay.

--control omits the removal.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

SCHEMA = "DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id int, kilos int, note text)"
CHECK = "ALTER TABLE parcels ADD CHECK (kilos IS NULL)"
MIGRATIONS = (
    (CHECK, "DROP TABLE parcels"),
    (CHECK, "ALTER TABLE parcels DROP kilos"),
    ("ALTER TABLE parcels ALTER note SET NOT NULL", "ALTER TABLE parcels DROP note"),
)
INSERT = "INSERT INTO parcels VALUES (1, 5, NULL)"
IS_SLEEPING = """SELECT FROM pg_stat_activity
    WHERE state = 'active' AND query LIKE '%pg_sleep%' AND pid <> pg_backend_pid()"""


def is_write_lost(cluster: Cluster, addition: str, removal: str, is_one_shot: bool) -> bool:
    with cluster.open_connection() as depot, cluster.open_connection() as migrator:
        migrator.execute(SCHEMA)
        try:
            if not is_one_shot:
                with migrator.transaction():
                    migrator.execute(addition)
                    depot.execute(INSERT)
                    migrator.execute(removal)
                return True
            with concurrent.futures.ThreadPoolExecutor() as pool:
                sql = f"{addition}; SELECT pg_sleep(1); {removal}"
                migration = pool.submit(migrator.execute, sql)
                wait_until(lambda: migration.done() or depot.execute(IS_SLEEPING).rowcount, 60)
                # The transaction fails instead of following a migration that has committed.
                with depot.transaction():
                    depot.execute("SELECT kilos, note FROM parcels")
                    depot.execute(INSERT)
                migration.result()
        except psycopg.Error as error:
            if error.sqlstate not in ("40001", "23514", "23502", "42P01", "42703"):
                raise
            return False
        return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        failures = [
            f"{addition}; {removal} ({is_one_shot=})"
            for addition, removal in MIGRATIONS
            for is_one_shot in (False, True)
            if is_write_lost(
                cluster, addition, "SELECT 1" if options.control else removal, is_one_shot
            )
        ]
        if failures:
            raise BugFound(f"expected a violation or 40001, got two commits after {failures}")


run_reproduction(reproduce_bug)
