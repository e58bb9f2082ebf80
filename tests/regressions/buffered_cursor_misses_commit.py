"""P3, TXN19: in strong mode, a cursor misses a commit that was acknowledged before its DECLARE.

A READ COMMITTED block has written, and keeps its snapshot because another session has called
setval on an unrelated sequence. A rival commits an update. The block then declares a cursor, writes
again and fetches the old value, without 40001. A block that rolls back gets no error at all.

Trigger: quorate.on_conflict is replay or wait, and the write between DECLARE and FETCH buffers the
cursor. --control omits that write, after which the FETCH gets the documented 40001.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE rates (cents int); INSERT INTO rates VALUES (0);
CREATE TABLE events (id int PRIMARY KEY); CREATE SEQUENCE unrelated"""


def has_stale_fetch(cluster: Cluster, conflict_mode: str, buffers_cursor: bool) -> bool:
    settings = f"-c quorate.read_consistency=strong -c quorate.on_conflict={conflict_mode}"
    worker, rival = (cluster.open_connection(index, options=settings) for index in (0, 1))
    worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    worker.execute("INSERT INTO events VALUES (1)")
    rival.execute("SELECT setval('unrelated', 5)")
    expected_rows = rival.execute("UPDATE rates SET cents = cents + 1 RETURNING cents").fetchall()
    try:
        worker.execute("DECLARE current_rates CURSOR FOR SELECT cents FROM rates")
        if buffers_cursor:
            worker.execute("INSERT INTO events VALUES (2)")
        actual_rows = worker.execute("FETCH ALL FROM current_rates").fetchall()
        worker.execute("ROLLBACK")
    except psycopg.errors.SerializationFailure:
        return False
    finally:
        worker.close()
    return actual_rows != expected_rows


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        failures = [mode for mode in ("error", "replay", "wait")
                    if has_stale_fetch(cluster, mode, buffers_cursor=not options.control)]
    if failures:
        raise BugFound(f"expected the acknowledged rate or 40001, got the old rate in {failures}")


run_reproduction(reproduce_bug)
