"""A failed replay rewinds a temporary sequence, which then repeats its values (TMP1, TMP5, TXN4).

With quorate.on_conflict = replay, a transaction receives values of a temporary sequence, or calls
setval, and its COMMIT gets 40001. No rollback restores a sequence in PostgreSQL, and none does here
after a 40001 without a replay.

--control leaves quorate.on_conflict at its default.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

# The statement of the failed transaction, and the next value afterwards.
CASES = [("SELECT nextval('tickets') FROM generate_series(1, 3)", 4),
         ("SELECT setval('tickets', 100)", 101)]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection, rival = cluster.open_connection(), cluster.open_connection()
        rival.execute("CREATE TABLE counters (id int PRIMARY KEY, total int);"
                      "INSERT INTO counters VALUES (1, 0)")
        if not options.control:
            connection.execute("SET quorate.on_conflict = replay")
        for statement, expected in CASES:
            connection.execute("DROP SEQUENCE IF EXISTS tickets; CREATE TEMP SEQUENCE tickets")
            connection.execute("BEGIN")
            connection.execute("UPDATE counters SET total = total + 1 RETURNING total")
            connection.execute(statement)
            rival.execute("UPDATE counters SET total = total + 1")
            try:
                connection.execute("COMMIT")
                raise RuntimeError("the transaction has not lost its conflict")
            except psycopg.errors.SerializationFailure:
                pass
            actual = connection.execute("SELECT nextval('tickets')").fetchall()[0][0]
            if actual < expected:
                failures.append(
                    f"after {statement}: expected the next value {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
