"""WAIT1, WAIT7, WAIT12: an UPDATE is repeated until it gets 40001, although no row of it has
changed.

All sessions have quorate.on_conflict = wait. One marks all 3,000 new orders as exported, while
others only insert orders. PostgreSQL updates the rows of its snapshot, and waits for nobody.

Trigger: the table has an audit trigger. Each execution then compares its whole scan with the newest
snapshot, finds a new order, and starts again. The undone writes still count as buffered bytes, so
the transaction finally becomes large and loses its commit. The control has no trigger.

Depends on timing.
"""
import argparse
import concurrent.futures
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SETTINGS = "-c quorate.on_conflict=wait"
TABLES = """
CREATE TABLE orders (id bigserial PRIMARY KEY, is_exported bool DEFAULT false);
CREATE TABLE audit_log (id bigserial PRIMARY KEY, order_id bigint)
"""
TRIGGER = """
CREATE FUNCTION log_update() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_log (order_id) VALUES (NEW.id);
    RETURN NEW;
END $$;
CREATE TRIGGER log_update AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION log_update()
"""
ATTEMPT_COUNT = 3


def insert_orders(cluster: Cluster, stop_event: threading.Event) -> None:
    deadline = time.monotonic() + 70
    with cluster.open_connection(1, options=SETTINGS) as connection:
        while not stop_event.wait(0.002) and time.monotonic() < deadline:
            connection.execute("INSERT INTO orders DEFAULT VALUES")


def export_orders(connection: psycopg.Connection) -> str | None:
    """Returns a description of a failure."""
    connection.execute(
        "INSERT INTO orders (is_exported) SELECT false FROM generate_series(1, 3000)"
    )
    start_time = time.monotonic()
    try:
        with connection.transaction():
            connection.execute("UPDATE orders SET is_exported = true WHERE NOT is_exported")
    except psycopg.Error as error:
        return f"{error.sqlstate} after {time.monotonic() - start_time:.1f} s"
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    stop_event = threading.Event()
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(options=SETTINGS)
        connection.execute(TABLES if options.control else f"{TABLES}; {TRIGGER}")
        connection.execute("SET statement_timeout = '20s'")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            producers = [pool.submit(insert_orders, cluster, stop_event) for _ in range(4)]
            try:
                time.sleep(1)
                results = [export_orders(connection) for _ in range(ATTEMPT_COUNT)]
            finally:
                stop_event.set()
            for producer in producers:
                producer.result()
    if any(results):
        raise BugFound(f"expected {ATTEMPT_COUNT} commits, actual errors {results}")


run_reproduction(reproduce_bug)
