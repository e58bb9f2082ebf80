"""A generated column with coalesce or CASE over an array of a domain is refused as not immutable.

The domain has a type modifier, and another input is a string or NULL. PostgreSQL 15 and release
0.4.0 accept the columns.

--control uses a domain without a type modifier.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

EXPRESSIONS = [
    "cardinality(coalesce(depots, '{}'))",
    "cardinality(CASE WHEN id < 0 THEN NULL ELSE depots END)",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"CREATE DOMAIN code AS varchar{'' if options.control else '(3)'}")
        failures = []
        for index, expression in enumerate(EXPRESSIONS):
            try:
                connection.execute(
                    f"CREATE TABLE routes_{index} (id int, depots code[],"
                    f" depot_count int GENERATED ALWAYS AS ({expression}) STORED)"
                )
            except psycopg.Error as error:
                failures.append(f"{expression}: expected a table, actual {error.sqlstate}")
        if failures:
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
