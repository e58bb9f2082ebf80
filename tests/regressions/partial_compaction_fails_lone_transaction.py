"""The compaction of an index on time gave 40001 to a small transaction that had no rival.

The commit compared a scanned range with a speculative view, which had only some leaves of another
writer's compaction. Each client has its own table, and alternates between the writers.
--control creates the indexes WITH (shard_by_writer = off).

Depends on timing.
"""
import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

CLIENT_COUNT = 8
DURATION_SECONDS = 20
ROW_COUNT = 300


def update_table(cluster: Cluster, table_number: int) -> None:
    generator = random.Random(table_number)
    connections = [cluster.open_connection(index) for index in range(2)]
    table = f"events_{table_number}"
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        first_id = generator.randrange(ROW_COUNT)
        try:
            connection = generator.choice(connections)
            connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            connection.execute(f"SELECT id FROM {table} ORDER BY created_at LIMIT {ROW_COUNT}")
            connection.execute(
                f"UPDATE {table} SET created_at = date '2024-01-01' + {generator.randrange(4)}"
                f" WHERE id BETWEEN {first_id} AND {first_id + 20}")
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got {error.diag.message_primary}") from error


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        index_options = "WITH (shard_by_writer = off)" if options.control else ""
        for number in range(CLIENT_COUNT):
            table = f"events_{number}"
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, created_at timestamp)")
            connection.execute(f"CREATE INDEX ON {table} (created_at) {index_options}")
            connection.execute(
                f"INSERT INTO {table} SELECT generate_series(0, {ROW_COUNT - 1}), '2024-01-01'")
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for client in [executor.submit(update_table, cluster, number)
                           for number in range(CLIENT_COUNT)]:
                client.result()


run_reproduction(reproduce_bug)
