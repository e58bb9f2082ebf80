"""An index on the text of an interval or a regtype changes the rows that a statement finds.

That text depends on IntervalStyle or search_path. --control omits the indexes.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

INDEX_DEFINITIONS = (
    "((duration::text))",
    "((lower(duration::varchar)))",
    "(zone) WHERE duration::text > 'P'",
    "((kind::text))",
)
# Each condition, with its row count under the default settings and under the changed settings.
CONDITIONS = (
    ("duration::text = 'P1D'", 0, 1),
    ("duration::text < 'P'", 1, 0),
    ("lower(duration::varchar) = 'p1d'", 0, 1),
    ("zone = 1 AND duration::text > 'P'", 0, 1),
    ("kind::text = 'public.stage'", 0, 1),
    ("duration::text = '1 day' AND false", 0, 0),
)


def find_wrong_counts(connection: psycopg.Connection, has_changed_settings: bool) -> list[str]:
    failures = []
    for condition, default_count, changed_count in CONDITIONS:
        expected_count = changed_count if has_changed_settings else default_count
        for command in ("SELECT id FROM public.services", "UPDATE public.services SET note = 1"):
            for is_prepared in (False, True):
                sql = f"{command} WHERE {condition}"
                row_count = connection.execute(sql, prepare=is_prepared).rowcount
                if row_count != expected_count:
                    failures.append(f"{sql}: expected {expected_count} rows, got {row_count}")
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TYPE stage AS ENUM ('new')")
        connection.execute(
            "CREATE TABLE services "
            "(id int PRIMARY KEY, zone int, duration interval, kind regtype, note int)"
        )
        connection.execute("INSERT INTO services VALUES (1, 1, 'P1D', 'stage')")
        if not options.control:
            for definition in INDEX_DEFINITIONS:
                connection.execute(f"CREATE UNIQUE INDEX ON services {definition}")
            connection.execute(
                "INSERT INTO services VALUES (2, 2, 'P1D') "
                "ON CONFLICT ((duration::text)) DO NOTHING"
            )
        failures = find_wrong_counts(connection, has_changed_settings=False)
        connection.execute("SET IntervalStyle = iso_8601")
        connection.execute("SET search_path = ''")
        failures += find_wrong_counts(connection, has_changed_settings=True)
        if failures:
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
