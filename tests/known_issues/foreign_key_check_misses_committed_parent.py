"""WAIT1, WAIT3, P3: a foreign key check fails with 23503, although the parent's commit was
acknowledged.

All sessions have quorate.on_conflict = wait. A transaction inserts a child under a deferred foreign
key. Another writer then commits the parent. Only after that does the first transaction commit, or
insert a child under an immediate foreign key. PostgreSQL finds the parent.

Trigger: the first insert has left KEY SHARE on the absent key, so later checks of that key do not
synchronize. In the control, the parent is committed before the first insert.

Depends on timing.
"""
import argparse
import collections

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE shipments (id int PRIMARY KEY);
CREATE TABLE scans (id bigserial PRIMARY KEY,
                    shipment_id int REFERENCES shipments DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE charges (id bigserial PRIMARY KEY, shipment_id int REFERENCES shipments)
"""
ROUND_COUNT = 400


def reproduce_bug(options: argparse.Namespace) -> None:
    failure_counts: collections.Counter[str] = collections.Counter()
    with start_cluster(options, "--writers", 2, "--cache-lag-ms", 5) as cluster:
        parent_session, child_session = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        parent_session.execute(SCHEMA)
        for shipment_id in range(ROUND_COUNT):
            check = "immediate" if shipment_id % 2 else "deferred"
            steps = [
                (child_session, f"INSERT INTO scans (shipment_id) VALUES ({shipment_id})"),
                (parent_session, f"INSERT INTO shipments VALUES ({shipment_id})"),
            ][:: -1 if options.control else 1]
            if check == "immediate":
                steps.append(
                    (child_session, f"INSERT INTO charges (shipment_id) VALUES ({shipment_id})")
                )
            try:
                with child_session.transaction():
                    for connection, statement in steps:
                        connection.execute(statement)
            except psycopg.Error as error:
                failure_counts[f"{error.sqlstate} of the {check} check"] += 1
    if failure_counts:
        raise BugFound(f"expected {ROUND_COUNT} commits, actual errors {dict(failure_counts)}")


run_reproduction(reproduce_bug)
