"""TXN15, TXN24: after a long loser that does not retry, an idle client blocks a row it never used.

A READ COMMITTED block inserts an audit row, updates a counter, loses after 3 s, and disconnects.
5 s later, another block inserts an audit row and is idle. An autocommit UPDATE of the counter then
waits for 6 s. At commit 4191b42a it takes 1 ms.

Trigger: the two blocks have the same first write, which uses no key. --control gives the second
block another table.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0);
CREATE TABLE audit (id serial PRIMARY KEY); CREATE TABLE other_audit (id serial PRIMARY KEY)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
UPDATE = "UPDATE counters SET total = total + 1 WHERE id = 1"
LOSER_SECONDS = 3
PAUSE_SECONDS = 5


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        rival = cluster.open_connection()
        rival.execute(SCHEMA)
        loser, idle_client = cluster.open_connection(), cluster.open_connection()
        for statement in (BEGIN, "INSERT INTO audit DEFAULT VALUES", UPDATE):
            loser.execute(statement)
        time.sleep(LOSER_SECONDS)
        rival.execute(UPDATE)
        try:
            loser.execute("COMMIT")
            raise AssertionError("expected 40001 for the loser")
        except psycopg.errors.SerializationFailure:
            loser.close()
        time.sleep(PAUSE_SECONDS)
        table_name = "other_audit" if options.control else "audit"
        idle_client.execute(BEGIN)
        idle_client.execute(f"INSERT INTO {table_name} DEFAULT VALUES")
        start_time = time.monotonic()
        rival.execute(UPDATE)
        if (duration := time.monotonic() - start_time) > LOSER_SECONDS:
            raise BugFound(f"expected no wait of the UPDATE, got {duration:.1f} s")


run_reproduction(reproduce_bug)
