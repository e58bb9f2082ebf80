"""TXN6: with replay, a READ COMMITTED block got 40001 from a query that no conflict affects.

The block increments two counters, and another session increments both in between. A replay would
give the same row counts. But the next statement with a result failed, even SELECT 1, a query of a
constant table, or an INSERT with RETURNING, so the block never reached its replay.

Trigger: such a statement precedes the COMMIT. --control omits it.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, total int); INSERT INTO stock VALUES (1, 0);
CREATE TABLE sales (id int PRIMARY KEY, total int); INSERT INTO sales VALUES (1, 0);
CREATE TABLE constants AS SELECT 1 AS id; CREATE TABLE orders (id serial PRIMARY KEY)"""
UPDATE = "UPDATE {} SET total = total + 1 WHERE id = 1"
QUERIES = ["SELECT 1", "TABLE constants", "INSERT INTO orders DEFAULT VALUES RETURNING id"]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        rival = cluster.open_connection(1)
        rival.execute(SCHEMA)
        for query in QUERIES:
            with cluster.open_connection(0, options="-c quorate.on_conflict=replay") as session:
                session.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                session.execute(UPDATE.format("stock"))
                rival.execute(UPDATE.format("stock"))
                rival.execute(UPDATE.format("sales"))
                session.execute(UPDATE.format("sales"))
                try:
                    if not options.control:
                        session.execute(query)
                    session.execute("COMMIT")
                except psycopg.errors.SerializationFailure:
                    failures.append(query)
                    session.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected a commit by replay, got 40001 with each of {failures}")


run_reproduction(reproduce_bug)
