"""A statement that consumes a slot and gets 40001 must find the changes again in its retry.

With --control, no other session updates the totals.
"""
import argparse
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CONSUME_CHANGES = """UPDATE totals SET change_count = change_count + (
    SELECT count(*) FROM pg_logical_slot_get_changes('s', NULL, NULL)
    WHERE data LIKE 'table public.scans:%')"""
INSERT_COUNT = 500


def check_consumer(open_connection: Callable[[int], Any], is_control: bool) -> None:
    producer, consumer = open_connection(0), open_connection(1)
    producer.execute("""CREATE TABLE scans (id serial PRIMARY KEY);
        CREATE TABLE totals (id int PRIMARY KEY, change_count bigint, request_count bigint);
        INSERT INTO totals VALUES (1, 0, 0); CREATE PUBLICATION p FOR TABLE scans""")
    producer.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")

    def produce_changes() -> None:
        for index in range(INSERT_COUNT):
            producer.execute("INSERT INTO scans DEFAULT VALUES")
            if not is_control and index % 10 == 0:
                producer.execute("UPDATE totals SET request_count = request_count + 1")
            time.sleep(0.005)

    future = ThreadPoolExecutor(1).submit(produce_changes)
    retry_count = 0
    while True:
        is_last = future.done()
        try:
            consumer.execute(CONSUME_CHANGES)
        except psycopg.errors.SerializationFailure:
            retry_count += 1
            continue
        if is_last:
            break
        time.sleep(0.02)
    future.result()
    change_count, = consumer.execute("SELECT change_count FROM totals").fetchall()[0]
    consumer.execute("SELECT pg_drop_replication_slot('s')")
    if change_count != INSERT_COUNT:
        raise BugFound(
            f"expected {INSERT_COUNT} changes, got {change_count} after {retry_count} retries")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        check_consumer(cluster.open_connection, options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
