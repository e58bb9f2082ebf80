"""TXN9: a query returns an older version of a row than the preceding FETCH, and COMMIT succeeds.

A READ COMMITTED block has called nextval, and has written no row. One message then has a query, a
FETCH whose VOLATILE function reads a counter, and a query of that counter. Another session
increments it meanwhile. In PostgreSQL 15, the values never decrease.

Trigger: the statements share a sync point. --control sends each in a message of its own.

Depends on timing.
"""
import argparse
import concurrent.futures
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE counters (total int); INSERT INTO counters VALUES (0); CREATE SEQUENCE report_ids;
CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (1), (2), (3);
CREATE FUNCTION get_total() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE counters); END'"""
STATEMENTS = ["FETCH report", "SELECT FROM parcels WHERE id = 0", "SELECT FROM pg_sleep(0.005)",
              "FETCH report", "TABLE counters"]
TIMEOUT_SECONDS = 15


def read_totals(reader: psycopg.Connection, messages: list[str]) -> list[int]:
    """Returns the values that a committed block has read, in their order."""
    totals = []
    reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    try:
        reader.execute("SELECT nextval('report_ids')")
        reader.execute("DECLARE report CURSOR FOR SELECT get_total() FROM parcels")
        for message in messages:
            cursor = reader.execute(message)
            totals += [row[0] for row in cursor.fetchall() if row]
            while cursor.nextset():
                totals += [row[0] for row in cursor.fetchall() if row]
        reader.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        reader.execute("ROLLBACK")
        return []
    return totals


def reproduce_bug(options: argparse.Namespace) -> None:
    with (start_cluster(options, "--writers", 2, "--segments", 2) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as cleanup):
        rival = cluster.open_connection(1)
        rival.execute(SCHEMA)
        reader = cluster.open_connection(0, options="-c quorate.read_consistency=strong")
        stop_event = threading.Event()
        cleanup.callback(stop_event.set)

        def increment_counter() -> None:
            while not stop_event.wait(0.01):
                rival.execute("UPDATE counters SET total = total + 1")

        pool.submit(increment_counter)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            totals = read_totals(reader, STATEMENTS if options.control else ["; ".join(STATEMENTS)])
            if totals != sorted(totals):
                raise BugFound(f"expected totals that do not decrease, got {totals}")


run_reproduction(reproduce_bug)
