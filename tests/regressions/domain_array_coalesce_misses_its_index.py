"""SQL1: coalesce(array of a domain, literal) no longer matches an index on the same expression.

The upsert fails with 42P10, a search scans the table, and an index on CASE is refused. PostgreSQL
15 and release 0.4.0 run the upsert and create the index.

--control uses a domain without a type modifier.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

STATEMENTS = [
    "INSERT INTO routes VALUES (1, NULL) ON CONFLICT ((coalesce(depots, '{}'))) DO NOTHING",
    "CREATE INDEX ON routes ((CASE WHEN id > 0 THEN depots END))",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"CREATE DOMAIN code AS varchar{'' if options.control else '(3)'}")
        connection.execute("CREATE TABLE routes (id int PRIMARY KEY, depots code[])")
        connection.execute("CREATE UNIQUE INDEX by_depots ON routes ((coalesce(depots, '{}')))")
        failures = []
        for statement in STATEMENTS:
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                failures.append(f"{statement}: expected success, actual {error.sqlstate}")
        plan = connection.execute(
            "EXPLAIN SELECT id FROM routes WHERE coalesce(depots, '{}') = '{BER}'").fetchall()
        if "by_depots" not in str(plan):
            failures.append(f"expected a search of by_depots, actual {plan}")
        if failures:
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
