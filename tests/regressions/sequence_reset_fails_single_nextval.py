"""An autocommit SELECT nextval gets 40001 while another session resets the sequence.

The statement uses no table, so it can have seen no row with the new value. The session has
quorate.on_conflict = wait, as an application without a retry loop does. PostgreSQL never fails it.

Trigger: setval moves the sequence backward, as for daily ticket numbers. --control moves it
forward.
"""
import argparse
import concurrent.futures
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

RESET_COUNT = 40


def count_conflicts(connection: psycopg.Connection, stop_event: threading.Event) -> int:
    conflict_count = 0
    while not stop_event.is_set():
        try:
            connection.execute("SELECT nextval('ticket_numbers')")
        except psycopg.errors.SerializationFailure:
            conflict_count += 1
    return conflict_count


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        depot, scheduler = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in range(2)
        )
        scheduler.execute("CREATE SEQUENCE ticket_numbers")
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(count_conflicts, depot, stop_event)
            try:
                for index in range(1, RESET_COUNT + 1):
                    time.sleep(0.05)
                    value = index * 10**9 if options.control else 1
                    scheduler.execute(f"SELECT setval('ticket_numbers', {value})")
            finally:
                stop_event.set()
        if conflict_count := future.result():
            raise BugFound(f"expected no 40001, actual {conflict_count} in {RESET_COUNT} resets")


run_reproduction(reproduce_bug)
