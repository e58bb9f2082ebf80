"""A transaction that sets a sequence from max(id) or nextval repeats ids beside one-shot inserts.

Expected: unique ids, and a commit of each migration within a bounded number of retries. --control
omits the migrations.
Depends on timing.
"""
import argparse
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

MIGRATION_COUNT = 5
MAX_ATTEMPT_COUNT = 100
SETVAL = "SELECT setval('ids', max(id)) FROM parcels"
MIGRATIONS = [
    ["LOCK TABLE parcels", SETVAL],
    ["ALTER TABLE parcels ALTER note SET DEFAULT ''", SETVAL],
    ["ALTER SEQUENCE ids MAXVALUE 1000000000",
     "DO $$ BEGIN EXECUTE 'ALTER SEQUENCE ids RESTART WITH ' || nextval('ids') + 1; END $$"],
]
INSERTS = ["INSERT INTO parcels DEFAULT VALUES", "INSERT INTO parcels VALUES (nextval('ids'))"]


def commit_migration(connection: psycopg.Connection, messages: list[str]) -> None:
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            for message in messages:
                connection.execute(message)
            return
        except psycopg.errors.SerializationFailure:
            connection.rollback()
    raise BugFound(f"{messages}: expected a commit, got 40001 in {MAX_ATTEMPT_COUNT} attempts")


def check_migration(cluster: Cluster, messages: list[str], insert: str) -> None:
    finished = threading.Event()

    def insert_rows(writer_index: int) -> None:
        with cluster.open_connection(writer_index) as connection:
            while not finished.wait(0.002):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    connection.execute(insert)

    with cluster.open_connection() as connection, ThreadPoolExecutor() as pool:
        connection.execute(f"""
            DROP TABLE IF EXISTS parcels; DROP SEQUENCE IF EXISTS ids; CREATE SEQUENCE ids;
            CREATE TABLE parcels (id bigint DEFAULT nextval('ids'), note text); {insert}""")
        clients = [pool.submit(insert_rows, index) for index in (0, 1)]
        try:
            for _ in range(MIGRATION_COUNT):
                finished.wait(0.05)
                commit_migration(connection, messages)
        finally:
            finished.set()
        for client in clients:
            client.result()
        query = "SELECT id FROM parcels GROUP BY id HAVING count(*) > 1"
        ids = connection.execute(query).fetchall()
    if ids:
        raise BugFound(f"{messages} beside {insert}: expected unique ids, got duplicates {ids}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        for statements in [[]] if options.control else MIGRATIONS:
            messages = ["BEGIN", *statements, "COMMIT"]
            for insert in INSERTS:
                check_migration(cluster, messages, insert)
                check_migration(cluster, ["; ".join(messages)], insert)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
