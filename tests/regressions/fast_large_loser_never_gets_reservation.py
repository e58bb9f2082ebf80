"""A loser that uses many pages but runs quickly never gets its reservation, and starves.

A SERIALIZABLE block sums 16,000 pages of charges, beside two clients that keep changing them. It
retries at once on the same connection. --control has 3,000 pages.
"""
import argparse
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 12
ROWS_PER_PAGE = 3
SUM_CHARGES = "UPDATE invoices SET total = (SELECT sum(amount) FROM charges)"


def update_charges(connection: psycopg.Connection, row_count: int, stop: threading.Event) -> None:
    while not stop.wait(0.005):
        connection.execute("UPDATE charges SET amount = amount + 1 WHERE id = %s",
                           [random.randint(1, row_count)])


def run_billing(connection: psycopg.Connection) -> bool:
    try:
        for sql in ("BEGIN ISOLATION LEVEL SERIALIZABLE", SUM_CHARGES, "SELECT pg_sleep(0.03)",
                    "COMMIT"):
            connection.execute(sql)
        return True
    except psycopg.errors.SerializationFailure:
        connection.rollback()
        return False


def reproduce_bug(options: argparse.Namespace) -> None:
    row_count = ROWS_PER_PAGE * (3000 if options.control else 16000)
    with start_cluster(options, "--writers", 2, "--cache-mb", 512) as cluster:
        billing = cluster.open_connection()
        billing.execute("CREATE TABLE invoices AS SELECT 0::bigint AS total;"
                        "CREATE TABLE charges (id int PRIMARY KEY, amount int, document text)")
        billing.execute("INSERT INTO charges SELECT i, 1, repeat('x', 2400)"
                        f" FROM generate_series(1, {row_count}) i")
        billing.execute(SUM_CHARGES)
        stop = threading.Event()
        with ThreadPoolExecutor() as executor:
            for writer_index in (0, 1):
                executor.submit(update_charges, cluster.open_connection(writer_index), row_count,
                                stop)
            try:
                has_committed = any(run_billing(billing) for _ in range(ATTEMPT_COUNT))
            finally:
                stop.set()
        if not has_committed:
            raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
