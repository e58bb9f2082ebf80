"""Queries for which PostgreSQL 15 returns rows fail with 22P02 or 22012.

The expected rows are those of PostgreSQL 15. With --control, each case runs an equivalent query
without the trigger.
"""
import argparse
from typing import Any, NamedTuple

import psycopg

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE events (id int PRIMARY KEY, body jsonb);
    INSERT INTO events VALUES (1, '{"kind": "weighed", "value": 7}'), (2,
        '{"kind": "signed", "value": "Ann"}');
    CREATE TABLE lines (id int PRIMARY KEY, cost int, quantity int);
    INSERT INTO lines VALUES (1, 10, 2), (2, 10, 0)"""


class Case(NamedTuple):
    name: str
    query: str
    control_query: str
    expected_rows: list[tuple[Any, ...]]


CASES = [
    Case(
        "all columns of a subquery are computed before a filter on one computed column",
        (
            "WITH e AS (SELECT body ->> 'kind' AS kind, (body ->> 'value')::int AS value FROM"
            " events) SELECT value FROM e WHERE kind = 'weighed'"
        ),
        "SELECT (body ->> 'value')::int FROM events WHERE body ->> 'kind' = 'weighed'",
        [(7,)],
    ),
    Case(
        "a column of a subquery is computed although CASE does not select it",
        (
            "SELECT CASE WHEN quantity > 0 THEN price END FROM (SELECT id, quantity, cost /"
            " quantity AS price FROM lines) s ORDER BY id"
        ),
        "SELECT CASE WHEN quantity > 0 THEN cost / quantity END FROM lines ORDER BY id",
        [(5,), (None,)],
    ),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        for case in CASES:
            query = case.control_query if options.control else case.query
            try:
                actual: Any = connection.execute(query).fetchall()
            except psycopg.DatabaseError as error:
                actual = f"{error.sqlstate} {error.diag.message_primary}"
            if actual != case.expected_rows:
                failures.append(f"{case.name}: expected {case.expected_rows}, actual {actual}")
    if failures:
        raise BugFound(f"{len(failures)} of {len(CASES)} cases differ\n" + "\n".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
