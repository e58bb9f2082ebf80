"""An update that cascades to 8,000 rows on three paths takes tens of seconds.

For each row that the transaction has already written, has_later_check searches the events.
--control does not write those rows first.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP_SQL = """
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE shipments (id int PRIMARY KEY REFERENCES orders ON UPDATE CASCADE);
CREATE TABLE parcels (id int PRIMARY KEY REFERENCES shipments ON UPDATE CASCADE);
CREATE TABLE scans (id int PRIMARY KEY, status int,
    order_id int UNIQUE REFERENCES orders ON UPDATE CASCADE,
    shipment_id int UNIQUE REFERENCES shipments ON UPDATE CASCADE,
    parcel_id int UNIQUE REFERENCES parcels ON UPDATE CASCADE);
INSERT INTO orders SELECT generate_series(1, 8000);
INSERT INTO shipments SELECT id FROM orders;
INSERT INTO parcels SELECT id FROM orders;
INSERT INTO scans SELECT id, 0, id, id, id FROM orders
"""
UPDATE = "UPDATE orders SET id = id + 100000"
MAX_SLOWDOWN_FACTOR = 20


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP_SQL)
        start_time = time.monotonic()
        connection.execute(UPDATE)
        timeout_ms = round(1000 * MAX_SLOWDOWN_FACTOR * (time.monotonic() - start_time))
        connection.execute(f"BEGIN; SET LOCAL statement_timeout = {timeout_ms}")
        if not options.control:
            connection.execute("UPDATE scans SET status = 1")
        try:
            connection.execute(UPDATE)
        except psycopg.errors.QueryCanceled:
            raise BugFound(f"expected the UPDATE to end within {timeout_ms} ms, which is "
                           f"{MAX_SLOWDOWN_FACTOR} times its duration without the earlier write")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
