"""40001 for a plain read that another client overwrites after the
snapshot.

A REPEATABLE READ transaction reads one table and writes another, which nobody else uses. A commit
that is sent only after that read has returned counts as missed if it precedes the transaction's
sync point. A delay of 100 ms on the messages from storage to the writer makes that deterministic.

Expected: the transaction commits. --control sends the other commit 500 ms later.
"""
import argparse
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--cache-mb", 64) as cluster:
        session, other = cluster.open_connection(0), cluster.open_connection(1)
        session.execute(
            "CREATE TABLE rates (value int); INSERT INTO rates VALUES (0); CREATE TABLE quotes"
            " (value int)"
        )
        cluster.run_cli("cluster", "fault", "delay", "storage", "--peers", "writer-1", "--ms", 100)
        for round_index in range(10):
            try:
                session.execute("BEGIN; SELECT value FROM rates")
                time.sleep(0.5 if options.control else 0)
                other.execute("UPDATE rates SET value = value + 1")
                session.execute("INSERT INTO quotes VALUES (1); COMMIT")
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(
                    f"round {round_index}: expected a commit, got 40001: {error}"
                ) from None


run_reproduction(reproduce_bug)
