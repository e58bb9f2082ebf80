"""A READ COMMITTED block that inserts an invoice and then updates 100,000 charges must commit
beside a steady stream of inserts. Its reads are validated by page, so only the reservation of a
retry lets it win. --control omits the inserts.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MAX_ATTEMPT_COUNT = 10
CHARGE_COUNT = 100_000
SCHEMA = f"""
    CREATE TABLE invoices (id bigserial PRIMARY KEY);
    CREATE TABLE charges (id bigserial PRIMARY KEY, day int, is_billed bool DEFAULT false);
    INSERT INTO charges (day) SELECT 1 FROM generate_series(1, {CHARGE_COUNT})"""


def try_billing(connection: psycopg.Connection) -> bool:
    try:
        with connection.transaction():
            connection.execute("INSERT INTO invoices DEFAULT VALUES")
            cursor = connection.execute("UPDATE charges SET is_billed = true WHERE day = 1")
            assert cursor.rowcount == CHARGE_COUNT
    except psycopg.errors.SerializationFailure:
        return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        biller, depot = cluster.open_connection(0), cluster.open_connection(1)
        biller.execute(SCHEMA)
        biller.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        stop_event = threading.Event()

        def insert_charges() -> None:
            while not options.control and not stop_event.wait(0.005):
                depot.execute("INSERT INTO charges (day) VALUES (2)")

        thread = threading.Thread(target=insert_charges, daemon=True)
        thread.start()
        has_committed = any(try_billing(biller) for _ in range(MAX_ATTEMPT_COUNT))
        stop_event.set()
        thread.join()
    if not has_committed:
        raise BugFound(f"expected a commit, got 40001 in all {MAX_ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
