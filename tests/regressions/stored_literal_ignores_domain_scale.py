"""A CHECK or generated column ignored the scale of a domain for a literal beside its array.

A query and a view read '1.25' beside an array of a domain over numeric(5, 1) as 1.3, as PostgreSQL
does and docs/schema.md promises. A stored expression kept 1.25, so a row that violates the CHECK
committed, and a generated column differed from its own expression.

--control writes the literal as '1.3'.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    literal = "'1.3'" if options.control else "'1.25'"
    expression = f"array_position(weights, {literal})"
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE DOMAIN weight AS numeric(5, 1);
            CREATE TABLE loads (
                weights weight[], match_index int GENERATED ALWAYS AS ({expression}) STORED);
            CREATE TABLE checked_loads (weights weight[] CHECK ({expression} IS NULL));
            INSERT INTO loads VALUES ('{{1.3}}')""")
        stored, computed = connection.execute(
            f"SELECT match_index, {expression} FROM loads").fetchone()
        if stored != computed:
            failures.append(f"expected the generated value {computed}, got {stored}")
        try:
            connection.execute("INSERT INTO checked_loads VALUES ('{1.3}')")
            failures.append("expected 23514, but the row has committed")
        except psycopg.errors.CheckViolation:
            pass
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
