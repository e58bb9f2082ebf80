"""ON CONFLICT takes a new partial index as its arbiter although the predicates differ.

The target's literal is rounded to 1.3, so the target excludes the row. The index's literal is not.
PostgreSQL gives 42P10. Here DO NOTHING skips the row, which does violate the index.

--control uses a literal that the index lacks.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE DOMAIN weight AS numeric(4, 1);
    CREATE TABLE parcels (id int, weights weight[]);
    CREATE UNIQUE INDEX ON parcels (id) WHERE weights::numeric[] <> '{1.26}';
    INSERT INTO parcels VALUES (1, '{1.3}')"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        literal = "'{1.3}'" if options.control else "'{1.26}'"
        try:
            row_count = connection.execute(
                "INSERT INTO parcels VALUES (1, '{1.3}')"
                f" ON CONFLICT (id) WHERE weights <> {literal} DO NOTHING").rowcount
        except psycopg.errors.InvalidColumnReference:
            return
    raise BugFound(f"expected 42P10, got {row_count} inserted rows")


run_reproduction(reproduce_bug)
