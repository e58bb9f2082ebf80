"""An UPDATE that also matches some newly inserted rows lost in every retry.

A billing run marks the unbilled charges of one of 20 regions, beside clients that only insert
charges with serial keys. It retries at once on the same connection. In the control, it omits the
rows that were inserted after its first attempt.

Depends on timing.
"""
import argparse
import random
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 10
CLIENT_COUNT = 60
REGION_COUNT = 20
INSERT_CHARGE = "INSERT INTO charges (region, details) VALUES (%s, repeat('x', 500))"
MARK_CHARGES = (
    "UPDATE charges SET is_billed = true WHERE region = 0 AND NOT is_billed AND created_at < %s"
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 2) as cluster:
        billing = cluster.open_connection()
        billing.execute(
            "CREATE TABLE charges (id bigserial PRIMARY KEY, region int, details text,"
            " is_billed bool DEFAULT false, created_at timestamptz DEFAULT now());"
            f"INSERT INTO charges (region, details) SELECT i % {REGION_COUNT}, repeat('x', 500)"
            " FROM generate_series(1, 20000) i"
        )
        is_finished = threading.Event()

        def run_short_inserts(writer_index: int) -> None:
            connection = cluster.open_connection(writer_index)
            while not is_finished.wait(0.02):
                try:
                    connection.execute(INSERT_CHARGE, (random.randrange(REGION_COUNT),))
                except psycopg.OperationalError:
                    return

        for index in range(CLIENT_COUNT):
            threading.Thread(target=run_short_inserts, args=(index % 2,), daemon=True).start()
        time.sleep(2)
        now = billing.execute("SELECT now()::text").fetchall()[0][0]
        cutoff = now if options.control else "infinity"
        start_time = time.monotonic()
        try:
            for loss_count in range(ATTEMPT_COUNT):
                try:
                    with billing.transaction():
                        billing.execute(MARK_CHARGES, (cutoff,))
                    print(f"committed after {loss_count} losses")
                    return
                except psycopg.errors.SerializationFailure as error:
                    message = error.diag.message_primary
        finally:
            is_finished.set()
        raise BugFound(
            f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts of "
            f"{time.monotonic() - start_time:.0f} s; the last: {message}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
