"""WAIT1, WAIT12: setval on an unrelated sequence gave 40001 to open transactions that wait for a
row.

All sessions have quorate.on_conflict = wait. A transaction updates one row. Another session calls
setval, and a third updates a second row and commits. The first transaction then updates that row
too. No session changes a schema. PostgreSQL commits all three.

Trigger: setval. The control calls nextval.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE SEQUENCE label_numbers
"""
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"


def reproduce_bug(options: argparse.Namespace) -> None:
    call = "nextval('label_numbers')" if options.control else "setval('label_numbers', 1000)"
    with start_cluster(options, "--writers", 2) as cluster:
        first, second, third = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1, 1)
        )
        first.execute(SCHEMA)
        try:
            with first.transaction():
                first.execute(UPDATE.format(1))
                second.execute(f"SELECT {call}")
                third.execute(UPDATE.format(2))
                first.execute(UPDATE.format(2))
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, actual 40001: {error.diag.message_primary}")


run_reproduction(reproduce_bug)
