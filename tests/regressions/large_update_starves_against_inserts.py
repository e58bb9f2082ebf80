"""TXN17, F1: an UPDATE of a whole table never commits while other clients append rows to it.

Four clients insert rows with a serial key, about 850 per second in all. One autocommit UPDATE
changes all rows of the table, about 4,000 pages, which is far below the documented limit of 32,768.

Expected: after its first loss it reserves its pages and commits. Actual: it loses every execution,
and gets 40001. quorate.max_retries = 20 only shortens the run. --control replaces the inserts by
updates of existing rows.
"""
import argparse
import contextlib
import random
import threading
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 60_000
ROW_BYTES = 500
CLIENT_COUNT = 4
MAX_RETRIES = 20


def write_rows_until(
    connection: psycopg.Connection, is_inserting: bool, stop_event: threading.Event
) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while not stop_event.wait(0.002):
            connection.execute(
                f"INSERT INTO scans (payload) VALUES (repeat('x', {ROW_BYTES}))"
                if is_inserting
                else f"UPDATE scans SET price = price + 1 WHERE id = {random.randint(1, ROW_COUNT)}"
            )


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 2, "--cache-mb", 512
    ) as cluster:
        connection = cluster.open_connection(0)
        connection.execute(
            "CREATE TABLE scans (id bigserial PRIMARY KEY, price int DEFAULT 0, payload text)"
        )
        connection.execute(
            f"INSERT INTO scans (payload) SELECT repeat('x', {ROW_BYTES}) "
            f"FROM generate_series(1, {ROW_COUNT})"
        )
        connection.execute(f"SET quorate.max_retries = {MAX_RETRIES}")
        stop_event = threading.Event()
        for _ in range(CLIENT_COUNT):
            threading.Thread(
                target=write_rows_until,
                args=(cluster.open_connection(1), not options.control, stop_event),
                daemon=True,
            ).start()
        time.sleep(1)
        start_time = time.monotonic()
        try:
            row_count = connection.execute("UPDATE scans SET price = price + 1").rowcount
            print(f"updated {row_count} rows in {time.monotonic() - start_time:.1f} s")
        except psycopg.errors.SerializationFailure as error:
            duration = time.monotonic() - start_time
            row_count = connection.execute("SELECT count(*) FROM scans").fetchone()[0]
            raise BugFound(
                f"expected a commit; actual 40001 after {MAX_RETRIES + 1} executions,"
                f" {duration:.1f} s and {row_count - ROW_COUNT} concurrent inserts"
            ) from error
        finally:
            stop_event.set()


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
