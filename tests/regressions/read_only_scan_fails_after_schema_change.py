"""TXN16: a READ ONLY block under READ COMMITTED gets 40001 in a scan that calls a function.

The function has the default volatility and queries a table. Another session changes a schema during
the scan: it creates an unrelated table while the query returns a row value, or a type while it
returns an enum, or it adds a column to the scanned table. PostgreSQL 15 returns all rows.

Trigger: the schema change commits during the scan. --control commits it before the scan.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TYPE state AS ENUM ('open');
CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
CREATE TABLE details (id int PRIMARY KEY, state state);
INSERT INTO details VALUES (1, 'open'), (2, 'open')"""
FUNCTION = """
CREATE OR REPLACE FUNCTION get_detail(order_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE detail record;
BEGIN
    SELECT {} INTO detail FROM details WHERE id = order_id;
    RETURN detail::text;
END $$"""
SCAN = "SELECT pg_sleep(1), get_detail(id) FROM orders"
CASES = [("ROW(id, 1)", "CREATE TABLE unrelated (id int)"),
         ("state", "CREATE TYPE unrelated_type AS ENUM ('a')"),
         ("id", "ALTER TABLE orders ADD note text")]
SETTINGS = "-c quorate.read_consistency=strong"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with (start_cluster(options, "--writers", 1, "--segments", 2) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool):
        migration = cluster.open_connection(0)
        migration.execute(SCHEMA)
        reader = cluster.open_connection(0, options=SETTINGS)
        for column, change in CASES:
            migration.execute(FUNCTION.format(column))
            if options.control:
                migration.execute(change)
            reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
            scan = pool.submit(reader.execute, SCAN)
            time.sleep(0.3)
            if not options.control:
                migration.execute(change)
            try:
                scan.result()
            except psycopg.errors.SerializationFailure:
                failures.append(change)
            reader.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected 2 rows, got 40001 after each of {failures}")


run_reproduction(reproduce_bug)
