"""TXN18, SCH10: a large DELETE of old rows got 40001 from inserts of new rows on another writer.

Trigger: writer-1 inserts rows into a table with an index on time. A transaction block on writer-2
deletes 90,000 old rows by a fixed key range, far from the last leaves of the table and the index.
For each entry it first searches its own shard, which is empty, so the search ends on the last leaf
of writer-1's shard. Once the transaction has outgrown its buffer, it validated that leaf. An
immediate retry committed.

The control uses an ordinary index (shard_by_writer = off).
Depends on timing.
"""
import contextlib
import itertools
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 20
DELETED_ROW_COUNT = 90_000
ROW_COUNT = 120_000
ROWS_PER_INSERT = 30


def insert_new_rows(cluster):
    with contextlib.suppress(psycopg.Error), cluster.open_connection(0) as connection:
        for first_id in itertools.count(ROW_COUNT + 1, ROWS_PER_INSERT):
            connection.execute(
                "INSERT INTO events SELECT n, now()"
                f" FROM generate_series({first_id}, {first_id + ROWS_PER_INSERT - 1}) n"
            )
            time.sleep(0.01)


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection(0).execute(
            f"""CREATE TABLE events (id int PRIMARY KEY, created_at timestamp, note text);
            CREATE INDEX ON events (created_at)
            WITH (shard_by_writer = {"off" if options.control else "on"});
            INSERT INTO events
            SELECT n, timestamp '2024-01-01' + n * interval '1 s', repeat('x', 50)
            FROM generate_series(1, {ROW_COUNT}) n"""
        )
        threading.Thread(target=insert_new_rows, args=[cluster], daemon=True).start()
        time.sleep(2)
        connection = cluster.open_connection(1)
        errors = []
        for _ in range(ATTEMPT_COUNT):
            try:
                with connection.transaction():
                    connection.execute(f"DELETE FROM events WHERE id <= {DELETED_ROW_COUNT}")
                break
            except psycopg.errors.SerializationFailure as error:
                errors.append(error.diag.message_primary)
        if errors:
            raise BugFound(
                f"expected a commit; actual: 40001 in {len(errors)} of at most {ATTEMPT_COUNT}"
                f" attempts, {errors[0]}"
            )


run_reproduction(reproduce_bug)
