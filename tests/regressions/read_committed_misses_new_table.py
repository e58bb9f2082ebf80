"""After a write, READ COMMITTED misses a committed CREATE TABLE, and gives no 40001 (TXN19, TXN9).

The snapshot stays after a schema change, and "a query that misses an earlier commit for that reason
also gives 40001". A query of the new table gets 42P01 instead, which no retry loop repeats. If a
routine tests for the table or catches that error, its transaction commits the wrong result.

--control omits the transaction's first write.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

# Each statement stores whether the table exists.
CASES = [
    ("query", "INSERT INTO findings SELECT count(*) = 0 FROM {0}"),
    ("to_regclass", "INSERT INTO findings VALUES (to_regclass('{0}') IS NOT NULL)"),
    (
        "handler",
        """DO $$ BEGIN PERFORM FROM {0}; INSERT INTO findings VALUES (true);
                   EXCEPTION WHEN undefined_table THEN
                     INSERT INTO findings VALUES (false); END $$""",
    ),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection, migrator = cluster.open_connection(), cluster.open_connection()
        connection.execute("CREATE TABLE runs (id int); CREATE TABLE findings (has_table bool)")
        connection.execute("SET quorate.read_consistency = strong")
        for index, (subject, statement) in enumerate(CASES):
            connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            connection.execute("SELECT 1" if options.control else "INSERT INTO runs VALUES (1)")
            migrator.execute(f"CREATE TABLE batch_{index} (id int)")
            try:
                connection.execute(statement.format(f"batch_{index}"))
                connection.execute("COMMIT")
                actual = connection.execute("DELETE FROM findings RETURNING has_table").fetchall()[
                    0
                ][0]
            except (psycopg.errors.SerializationFailure, psycopg.errors.UndefinedTable) as error:
                actual = error.sqlstate
                connection.rollback()
            if actual not in (True, "40001"):
                failures.append(f"{subject}: expected True or 40001, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
