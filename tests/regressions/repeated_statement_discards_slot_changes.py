"""A statement that consumes a slot and then waits for a row must not lose the consumed changes.

With --control, the holder of the row commits before the statement starts.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CONSUME_CHANGES = """
    INSERT INTO totals SELECT 'scans', count(*) FROM pg_logical_slot_get_changes('s', NULL, NULL)
    WHERE data LIKE 'table public.scans:%'
    ON CONFLICT (name) DO UPDATE SET change_count = totals.change_count + excluded.change_count"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        holder, consumer = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1))
        holder.execute("""CREATE TABLE scans (id serial PRIMARY KEY);
            CREATE TABLE totals (name text PRIMARY KEY, change_count bigint, note text);
            INSERT INTO totals VALUES ('scans', 0); CREATE PUBLICATION p FOR TABLE scans""")
        holder.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        failures = []
        for is_block in (False, True):
            holder.execute("UPDATE totals SET change_count = 0")
            holder.execute("INSERT INTO scans VALUES (DEFAULT), (DEFAULT), (DEFAULT)")
            holder.execute("BEGIN")
            holder.execute("UPDATE totals SET note = random()::text")
            if options.control:
                holder.execute("COMMIT")
            if is_block:
                consumer.execute("BEGIN")
            future = ThreadPoolExecutor(1).submit(consumer.execute, CONSUME_CHANGES)
            wait([future], timeout=2)
            if not options.control:
                holder.execute("COMMIT")
            try:
                future.result(timeout=30)
                consumer.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                consumer.execute("ROLLBACK")
            consumer.execute(CONSUME_CHANGES)
            change_count, = consumer.execute("SELECT change_count FROM totals").fetchall()[0]
            if change_count != 3:
                failures.append(f"{change_count} with is_block={is_block}")
        if failures:
            raise BugFound(f"expected 3 changes from the slot, got {failures} and no error")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
