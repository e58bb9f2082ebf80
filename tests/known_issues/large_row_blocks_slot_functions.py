"""FEED1, FEED7: one committed row makes every later read of a slot by SQL function fail.

A bytea of 33 MiB is within the limit of a value, and SELECT, COPY and a streaming consumer return
its 66 MiB of text. pg_logical_slot_get_changes fails with 54000 at that row, and at each
repetition, so the consumer gets no later commit.

--control inserts 31 MiB.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 3


def reproduce_bug(options: argparse.Namespace) -> None:
    byte_count = (31 if options.control else 33) << 20
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
        connection.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
        connection.execute("INSERT INTO documents VALUES (1, %b)", [b"x" * byte_count])
        connection.execute("INSERT INTO documents VALUES (2, NULL)")
        errors = []
        for _ in range(ATTEMPT_COUNT):
            try:
                (change_count,) = connection.execute(
                    "SELECT count(*) FROM pg_logical_slot_get_changes('audit', NULL, NULL) "
                    "WHERE data LIKE 'table %'").fetchone()
                break
            except psycopg.errors.ProgramLimitExceeded as error:
                errors.append(str(error))
        else:
            raise BugFound(f"expected 2 changes, got 54000 in each attempt: {errors}")
    if change_count != 2:
        raise BugFound(f"expected 2 changes, got {change_count}")


run_reproduction(reproduce_bug)
