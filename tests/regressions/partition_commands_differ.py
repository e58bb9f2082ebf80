"""PART3, PART5, PART12: small differences of partitioned tables from PostgreSQL 15.

--control omits the trigger of each case.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE depots (id int PRIMARY KEY);
CREATE TABLE scans (day int, code text, depot int REFERENCES depots) PARTITION BY RANGE (day);
CREATE TABLE scans_1 PARTITION OF scans FOR VALUES FROM (1) TO (2)
"""
ROOT_INDEX = "CREATE INDEX scans_code ON ONLY scans ((code::int))"
RENAME = "ALTER TABLE scans RENAME code TO number"
ATTACH_INDEX = """CREATE INDEX scans_1_code ON scans_1 ((number::int));
    ALTER INDEX scans_code ATTACH PARTITION scans_1_code"""
OUTSIDE_INSERT = "INSERT INTO scans_1 (day) VALUES (5)"
# The statements, those of the control, and the expected SQLSTATE.
CASES = [
    (["DROP TABLE depots, scans"], ["DROP TABLE scans, depots"], None),
    (
        [ROOT_INDEX, RENAME, ATTACH_INDEX],
        [RENAME, ROOT_INDEX.replace("code::", "number::"), ATTACH_INDEX],
        None,
    ),
    (
        ["ALTER TABLE scans DETACH PARTITION scans_1 CONCURRENTLY", OUTSIDE_INSERT],
        [OUTSIDE_INSERT],
        "23514",
    ),
]


def list_failures(connection: psycopg.Connection, is_control: bool) -> list[str]:
    failures = []
    for trigger_statements, control_statements, expected in CASES:
        statements = control_statements if is_control else trigger_statements
        connection.execute(SETUP)
        actual = None
        try:
            for statement in statements:
                connection.execute(statement)
        except psycopg.Error as error:
            actual = error.sqlstate
        if actual != expected:
            failures.append(
                f"{'; '.join(statements)}: expected {expected or 'success'}, "
                f"got {actual or 'success'}"
            )
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        if failures := list_failures(cluster.open_connection(), options.control):
            raise BugFound("\n" + "\n".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
