"""WAIT1: a function's nextval after a row lock returns a value below that of the previous holder.

All sessions have quorate.on_conflict = wait. A function locks a row, calls nextval, and stores the
value as the row's version. A one-shot call continues interactively if it sleeps, or if it needs
other keys in its third execution, as with a history table on a busy row. It then releases
the row, waits for the next holder, and repeats the value of its earlier execution.

Trigger: the first call is a one-shot transaction. In the control, it is in a transaction block.
"""
import argparse
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

SCHEMA = """
CREATE SEQUENCE versions;
CREATE TABLE documents (id int PRIMARY KEY, history bigint[]); INSERT INTO documents VALUES (1);
CREATE FUNCTION assign_version() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE new_version bigint;
BEGIN
    PERFORM FROM documents WHERE id = 1 FOR UPDATE;
    new_version := nextval('versions');
    PERFORM pg_sleep(0.001);
    UPDATE documents SET history = history || new_version WHERE id = 1;
    RETURN new_version;
END $$"""
SETTINGS = "-c quorate.on_conflict=wait"


def reproduce_bug(options: argparse.Namespace) -> None:
    with (start_cluster(options, "--writers", 1, "--segments", 2) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool):
        holder, first, second, monitor = (
            cluster.open_connection(0, options=SETTINGS) for _ in range(4))

        def call_function(session: psycopg.Connection, is_block: bool) -> None:
            with session.transaction() if is_block else contextlib.nullcontext():
                session.execute("SELECT assign_version()")

        holder.execute(SCHEMA)
        holder.execute("BEGIN; SELECT FROM documents WHERE id = 1 FOR UPDATE")
        calls = []
        for session, is_block in ((first, options.control), (second, True)):
            is_blocked = f"SELECT pg_blocking_pids({session.info.backend_pid}) <> '{{}}'"
            calls.append(pool.submit(call_function, session, is_block))
            assert wait_until(lambda: monitor.execute(is_blocked).fetchall()[0][0], 10)
        holder.execute("COMMIT")
        for call in calls:
            call.result()
        history = monitor.execute("SELECT history FROM documents").fetchall()[0][0]
        if history != sorted(history):
            raise BugFound(f"expected ascending versions of the row, got {history}")


run_reproduction(reproduce_bug)
