"""Restores a page backup of an idle database with 100 small tables, without any fault.

The check for a role collision takes every catalog page below the root for missing. --control
creates 5 tables, whose catalog fits in the root page.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.repository import restore_cluster

TABLE_COUNT = 100


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    table_count = 5 if options.control else TABLE_COUNT
    with start_cluster(options, "--writers", 1, "--segments", 2) as source:
        connection = source.open_connection()
        for index in range(table_count):
            connection.execute(f"CREATE TABLE table_{index} (id serial PRIMARY KEY, name text)")
        connection.execute("INSERT INTO table_0 (name) VALUES ('first')")
        source.run_cli("backup", "--repository", repository)

    with restore_cluster(options, "--repository", repository, check=False) as (target, result):
        if result.returncode:
            raise BugFound(f"expected a restore of {table_count} tables, got: {result.stdout}")
        rows = target.open_connection().execute("TABLE table_0").fetchall()
        if rows != [(1, "first")]:
            raise BugFound(f"expected [(1, 'first')], got {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
