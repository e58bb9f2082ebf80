"""A migration whose ON CONFLICT DO NOTHING skips a row gets 40001 from FOR UPDATE of other rows.

The first skipped row of an index writes a marker, on a page that FOR UPDATE of a referenced row
also writes. A large or schema-changing transaction conflicts by page. No fault is injected.

Expected: the first attempt commits. Actual: it fails, and so do most further runs.
--control inserts a row that does not exist yet.
"""
import argparse
import contextlib
import random
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 15


def charge_customers(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            key = [random.randint(3000, 5000)]
            with contextlib.suppress(psycopg.errors.SerializationFailure), connection.transaction():
                connection.execute("SELECT balance FROM customers WHERE id = %s FOR UPDATE", key)
                connection.execute("UPDATE customers SET balance = balance + 1 WHERE id = %s", key)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        billing = cluster.open_connection(1)
        billing.execute(
            "CREATE TABLE customers (id int PRIMARY KEY, balance int);"
            "CREATE TABLE invoices (customer_id int REFERENCES customers);"
            "INSERT INTO customers SELECT generate_series(1, 5000), 0"
        )
        threading.Thread(target=charge_customers, daemon=True, args=(billing,)).start()
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            try:
                with cluster.open_connection(0) as migration, migration.transaction():
                    migration.execute("CREATE TABLE plans (id int PRIMARY KEY)")
                    migration.execute(
                        "INSERT INTO customers VALUES (%s, 0) ON CONFLICT DO NOTHING",
                        [0 if options.control else 1],
                    )
                    time.sleep(2)
            except psycopg.errors.SerializationFailure as error:
                message = error.diag.message_primary
                continue
            if attempt_number > 1:
                raise BugFound(f"expected 1 attempt, actual {attempt_number}: {message}")
            return
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts: {message}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
