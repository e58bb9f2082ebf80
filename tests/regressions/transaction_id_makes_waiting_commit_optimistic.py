"""WAIT1: a waiting session's commit counted as optimistic after a rolled-back transaction id.

All sessions have quorate.on_conflict = wait. A block writes one table, and then reads a row of
another without a lock. A second session updates that row, in a transaction that asks for its id and
allocates a page. The first block got 40001. The later rounds use a lane of ids that has outgrown
its root page.

Trigger: the second session has rolled back a transaction with an id since that read. In the control
it commits that transaction.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 6
# The low bits of an id count the transactions of its lane.
COUNTER_LIMIT = 1 << 27
LANE_ROLLBACK_COUNT = 700
SCHEMA = """
CREATE TABLE audit (id int PRIMARY KEY);
CREATE TABLE parcels (id int PRIMARY KEY, version int);
CREATE TABLE labels (id int PRIMARY KEY, image text);
INSERT INTO parcels VALUES (1, 0)
"""


def fill_lane(session: psycopg.Connection) -> None:
    counter = 0
    while counter < LANE_ROLLBACK_COUNT:
        with session.transaction(force_rollback=True):
            counter = session.execute("SELECT txid_current()").fetchall()[0][0] % COUNTER_LIMIT
        time.sleep(0.005)
    time.sleep(0.2)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        reader, updater = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        reader.execute(SCHEMA)
        errors = []
        for round_index in range(ROUND_COUNT):
            if round_index == ROUND_COUNT // 2:
                fill_lane(updater)
            reader.execute("BEGIN")
            reader.execute("INSERT INTO audit VALUES (%s)", [round_index])
            reader.execute("SELECT version FROM parcels WHERE id = 1")
            updater.execute("BEGIN")
            updater.execute("SELECT pg_current_xact_id()")
            updater.execute("COMMIT" if options.control else "ROLLBACK")
            # A background commit records the abort and frees the lane of the id.
            time.sleep(0.2)
            with updater.transaction():
                updater.execute("SELECT pg_current_xact_id()")
                updater.execute("UPDATE parcels SET version = version + 1 WHERE id = 1")
                updater.execute("INSERT INTO labels VALUES (%s, repeat('x', 20000))", [round_index])
            try:
                reader.execute("COMMIT")
            except psycopg.errors.SerializationFailure as error:
                errors.append(error.diag.message_primary)
        if errors:
            raise BugFound(
                f"expected no 40001, actual {len(errors)} in {ROUND_COUNT} commits: {errors[0]}"
            )


run_reproduction(reproduce_bug)
