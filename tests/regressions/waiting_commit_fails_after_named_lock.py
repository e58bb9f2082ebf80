"""WAIT1, WAIT12: among waiting sessions, COMMIT gets 40001 if the last statement took a named lock.

A block updates a row, reads a second table, and takes an uncontended advisory lock or a weak table
lock. Another waiting session then updates the row that was read. PostgreSQL 15 and release 0.4.0
commit both. --control sends `SELECT 1` before the COMMIT.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CASES = {
    "advisory lock": ["SELECT pg_advisory_xact_lock(id) FROM hubs WHERE id = 1"],
    "conditional advisory lock": ["SELECT id FROM hubs WHERE pg_try_advisory_xact_lock(id)"],
    "table lock": ["TABLE hubs", "LOCK TABLE notes IN ROW EXCLUSIVE MODE"],
}


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.on_conflict=wait -c statement_timeout=5000"
        worker, rival = (cluster.open_connection(index, options=settings) for index in (0, 1))
        worker.execute(
            """CREATE TABLE hubs (id int PRIMARY KEY, total int); INSERT INTO hubs VALUES (1, 0);
            CREATE TABLE invoices (total int); INSERT INTO invoices VALUES (0);
            CREATE TABLE notes (body text)"""
        )
        for name, statements in CASES.items():
            for statement in ["BEGIN", "UPDATE invoices SET total = total + 1", *statements]:
                worker.execute(statement)
            rival.execute("UPDATE hubs SET total = total + 1 WHERE id = 1")
            if options.control:
                worker.execute("SELECT 1")
            try:
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                failures.append(name)
    if failures:
        raise BugFound(f"expected COMMIT, got 40001 after: {'; '.join(failures)}")


run_reproduction(reproduce_bug)
