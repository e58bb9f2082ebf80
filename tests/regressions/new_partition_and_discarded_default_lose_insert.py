"""SCH16, P1: adding a partition and discarding the default one loses a concurrent insert.

The inserted row is in the new bounds. If the insert is first, the migration must fail with 23514 or
40001, and otherwise the row belongs in the new partition. After a one-shot migration, both have
committed and the row is gone. --control keeps the default partition.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS scans;
    CREATE TABLE scans (day int) PARTITION BY LIST (day);
    CREATE TABLE scans_default PARTITION OF scans DEFAULT"""
CREATION = "CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2)"
INSERT = "INSERT INTO scans VALUES (2)"
REMOVALS = ("DROP TABLE scans_default", "TRUNCATE scans_default")


def is_insert_lost(cluster: Cluster, removal: str, is_one_shot: bool) -> bool:
    with cluster.open_connection(0) as depot, cluster.open_connection(1) as migrator:
        migrator.execute(SCHEMA)
        try:
            if is_one_shot:
                with concurrent.futures.ThreadPoolExecutor() as pool:
                    sql = f"{CREATION}; SELECT pg_sleep(1); {removal}"
                    migration = pool.submit(migrator.execute, sql)
                    time.sleep(0.3)
                    depot.execute(INSERT)
                    migration.result()
            else:
                with migrator.transaction():
                    migrator.execute(CREATION)
                    depot.execute(INSERT)
                    migrator.execute(removal)
        except (psycopg.errors.SerializationFailure, psycopg.errors.CheckViolation):
            return False
        return migrator.execute("SELECT count(*) FROM scans").fetchone() != (1,)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [
            f"{removal} ({is_one_shot=})"
            for removal in (("SELECT 1",) if options.control else REMOVALS)
            for is_one_shot in (False, True)
            if is_insert_lost(cluster, removal, is_one_shot)
        ]
        if failures:
            raise BugFound(f"expected the row, 23514 or 40001, got no row after {failures}")


run_reproduction(reproduce_bug)
