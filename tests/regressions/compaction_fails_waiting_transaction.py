"""With waiting, the compaction of an index on time gave 40001 to small transactions.

Every session has quorate.on_conflict = wait. Three billing sessions each update a row of their
own, count recent parcels through an ordinary index on updated_at, and commit 100 ms later. One
more session updates parcels. PostgreSQL gives no error under READ COMMITTED. Depends on timing.

--control creates the index with shard_by_writer = off, which needs no compaction.
"""
import argparse
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

DURATION_SECONDS = 30
PARCEL_COUNT = 200
WAIT_OPTIONS = "-c quorate.on_conflict=wait"
SCHEMA = f"""
    CREATE TABLE parcels (id int PRIMARY KEY, updated_at timestamptz);
    CREATE INDEX ON parcels (updated_at) {{index_options}};
    CREATE TABLE billing_runs (id int PRIMARY KEY, run_count int);
    INSERT INTO billing_runs SELECT generate_series(0, 2), 0;
    INSERT INTO parcels SELECT generate_series(1, {PARCEL_COUNT}), now()"""


def run_billing(cluster: Cluster, writer_index: int) -> tuple[int, list[str]]:
    connection = cluster.open_connection(writer_index, options=WAIT_OPTIONS)
    commit_count, errors = 0, []
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            with connection.transaction():
                connection.execute(
                    "UPDATE billing_runs SET run_count = run_count + 1 WHERE id = %s",
                    [writer_index],
                )
                connection.execute(
                    "SELECT count(*) FROM parcels WHERE updated_at > now() - interval '1 hour'"
                )
                time.sleep(0.1)
            commit_count += 1
        except psycopg.errors.SerializationFailure as error:
            errors.append(error.diag.message_primary)
    return commit_count, errors


def update_parcels(cluster: Cluster, stop_event: threading.Event) -> None:
    connection = cluster.open_connection(0, options=WAIT_OPTIONS)
    while not stop_event.wait(0.02):
        with connection.transaction():
            connection.execute(
                "UPDATE parcels SET updated_at = now() WHERE id = %s",
                [random.randint(1, PARCEL_COUNT)],
            )


def reproduce_bug(options: argparse.Namespace) -> None:
    index_options = "WITH (shard_by_writer = off)" if options.control else ""
    with start_cluster(options, "--writers", 3) as cluster, ThreadPoolExecutor(4) as pool:
        connection = cluster.open_connection(1, options=WAIT_OPTIONS)
        connection.execute(SCHEMA.format(index_options=index_options))
        time.sleep(2)
        stop_event = threading.Event()
        updater = pool.submit(update_parcels, cluster, stop_event)
        try:
            results = list(pool.map(lambda index: run_billing(cluster, index), range(3)))
        finally:
            stop_event.set()
        updater.result()
    commit_count = sum(count for count, _ in results)
    errors = [error for _, session_errors in results for error in session_errors]
    print(f"{commit_count} commits, {len(errors)} errors")
    if errors:
        raise BugFound(f"expected no 40001, actual {len(errors)}, such as: {errors[0]}")


run_reproduction(reproduce_bug)
