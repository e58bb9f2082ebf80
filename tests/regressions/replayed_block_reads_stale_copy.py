"""TXN19: under READ COMMITTED with replay, a write copies an outdated row, and a later query
returns that copy without 40001. A transaction that rolls back gets no error at all.

--control reads the copy by RETURNING, which is confirmed.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE TABLE events (id int); CREATE TABLE quotes (cents int);
CREATE TABLE rates (cents int); INSERT INTO rates VALUES (1)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.read_consistency=strong -c quorate.on_conflict=replay"
        worker, rival = (cluster.open_connection(index, options=settings) for index in (0, 1))
        rival.execute(SETUP)
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        worker.execute("INSERT INTO events VALUES (1)")
        worker.execute("SELECT cents FROM rates")
        rival.execute("UPDATE rates SET cents = 2")
        try:
            returning = " RETURNING cents" if options.control else ""
            worker.execute("INSERT INTO quotes SELECT cents FROM rates" + returning)
            actual = worker.execute("SELECT cents FROM quotes").fetchone()[0]
            worker.execute("ROLLBACK")
        except psycopg.errors.SerializationFailure:
            return
    if actual != 2:
        raise BugFound(f"expected 2 or 40001, got {actual}")


run_reproduction(reproduce_bug)
