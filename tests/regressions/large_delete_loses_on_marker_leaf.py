"""TXN18, SCH10: a large DELETE got 40001 on an index on time, beside updates of an unrelated row.

Trigger: one of the deleted rows has just been imported again through another writer, so its index
key has markers. While the DELETE still buffers its writes, it adds a marker for that key
instead of erasing the entry. It then outgrew its buffer with a private copy of the leaf of
markers, which each short update of another writer's recent row changes. Release 0.4.0 commits.

The control does not import the row again.
Depends on timing.
"""
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 3
ATTEMPT_COUNT = 30
ROW_COUNT = 90_000
# The DELETE reaches this row after 512 writes, and before it has outgrown its buffer.
IMPORTED_ID = 2000
UNRELATED_ID = 10_000_000


def update_unrelated_row(cluster, table, is_finished):
    with contextlib.suppress(psycopg.Error):
        connections = [cluster.open_connection(1), cluster.open_connection(2)]
        while not is_finished.wait(0.03):
            connections.reverse()
            connections[0].execute(
                f"UPDATE {table} SET changed_at = now() WHERE id = {UNRELATED_ID}"
            )


def run_round(cluster, table, is_control):
    importer, loader = cluster.open_connection(0), cluster.open_connection(1)
    loader.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, changed_at timestamp, note text)")
    loader.execute(f"CREATE INDEX ON {table} (changed_at)")
    loader.execute(
        f"""INSERT INTO {table}
        SELECT n, timestamp '2024-01-01' + n * interval '1 s', repeat('x', 50)
        FROM generate_series(1, {ROW_COUNT + 5000}) n;
        UPDATE {table} SET changed_at = '2024-01-02 01:00:00.5' WHERE id = {IMPORTED_ID};
        INSERT INTO {table} VALUES ({UNRELATED_ID}, now())"""
    )
    is_finished = threading.Event()
    arguments = [cluster, table, is_finished]
    threading.Thread(target=update_unrelated_row, args=arguments, daemon=True).start()
    time.sleep(3)
    if not is_control:
        importer.execute(f"DELETE FROM {table} WHERE id = {IMPORTED_ID}")
        with importer.transaction():
            importer.execute(f"INSERT INTO {table} VALUES ({IMPORTED_ID}, '2024-01-02 01:00:00.5')")
    errors = []
    for _ in range(ATTEMPT_COUNT):
        try:
            with loader.transaction():
                loader.execute(f"DELETE FROM {table} WHERE id <= {ROW_COUNT}")
            break
        except psycopg.errors.SerializationFailure as error:
            errors.append(error.diag.message_primary)
    is_finished.set()
    return errors


def reproduce_bug(options):
    with start_cluster(options, "--writers", 3) as cluster:
        errors_by_round = [
            run_round(cluster, f"events_{index}", options.control) for index in range(ROUND_COUNT)
        ]
        if any(errors_by_round):
            raise BugFound(
                f"expected no 40001; actual, of at most {ATTEMPT_COUNT} attempts in each round:"
                f" {[len(errors) for errors in errors_by_round]}, {max(errors_by_round)[0]}"
            )


run_reproduction(reproduce_bug)
