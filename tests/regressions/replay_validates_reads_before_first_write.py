"""docs/transactions.md, "READ COMMITTED": reads are validated once a row is written or locked. With
quorate.on_conflict = replay, a read before that fails the COMMIT.

The block calls nextval, reads a row that a rival then updates, and inserts a row. Release 0.4.0
commits. --control uses quorate.on_conflict = error.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = f"-c quorate.on_conflict={'error' if options.control else 'replay'}"
        worker, rival = cluster.open_connection(0, options=settings), cluster.open_connection(1)
        worker.execute(
            """CREATE TABLE hubs (id int PRIMARY KEY, total int); INSERT INTO hubs VALUES (1, 0);
            CREATE TABLE invoices (id bigserial PRIMARY KEY); CREATE SEQUENCE numbers"""
        )
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        worker.execute("SELECT nextval('numbers')")
        worker.execute("SELECT total FROM hubs WHERE id = 1")
        rival.execute("UPDATE hubs SET total = total + 1")
        try:
            worker.execute("INSERT INTO invoices DEFAULT VALUES")
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected COMMIT, got 40001: {error.diag.message_primary}") from None


run_reproduction(reproduce_bug)
