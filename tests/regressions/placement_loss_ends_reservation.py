"""TXN17: an interactive UPDATE of a few thousand rows gets 40001 on every retry.

The client sends BEGIN, an UPDATE of an indexed column in one key range, and COMMIT, and retries at
once on the same connection. Two clients update single rows of that range, and six insert new rows
outside it. No fault is injected, and every setting has its default.

Expected: from the second loss on, the retry reserves its pages and commits. Actual: the reservation
omits the index leaves, the placement loses one to an insert and is repeated without exclusivity, so
a short update fails the transaction. --control omits the inserts.
"""
import argparse
import contextlib
import random
import threading
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 50_000
UPDATED_ROW_COUNT = 10_000
PAUSE_SECONDS = 0.005
ATTEMPT_COUNT = 20


def write_rows_until(
    connection: psycopg.Connection, is_inserting: bool, stop_event: threading.Event
) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while not stop_event.wait(random.uniform(0, 2 * PAUSE_SECONDS)):
            row_id = random.randint(1, UPDATED_ROW_COUNT)
            connection.execute(
                f"INSERT INTO parcels (route) VALUES ({random.randrange(500)})"
                if is_inserting
                else f"UPDATE parcels SET scan_count = scan_count + 1 WHERE id = {row_id}"
            )


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 2) as cluster:
        connection = cluster.open_connection(0)
        connection.execute(
            "CREATE TABLE parcels (id bigserial PRIMARY KEY, route int, scan_count int DEFAULT 0); "
            "CREATE INDEX ON parcels (route)"
        )
        connection.execute(
            f"INSERT INTO parcels (route) SELECT i % 500 FROM generate_series(1, {ROW_COUNT}) i"
        )
        stop_event = threading.Event()
        for index in range(2 if options.control else 8):
            threading.Thread(
                target=write_rows_until,
                args=(cluster.open_connection(), index >= 2, stop_event),
                daemon=True,
            ).start()
        time.sleep(1)
        start_time = time.monotonic()
        try:
            for attempt_number in range(1, ATTEMPT_COUNT + 1):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    with connection.transaction():
                        connection.execute(
                            f"UPDATE parcels SET route = route + 1 WHERE id <= {UPDATED_ROW_COUNT}"
                        )
                    print(f"attempt {attempt_number} committed")
                    return
        finally:
            stop_event.set()
        raise BugFound(
            f"expected a retry of the UPDATE of {UPDATED_ROW_COUNT} rows to commit; all"
            f" {ATTEMPT_COUNT} attempts got 40001, in {time.monotonic() - start_time:.1f} s"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
