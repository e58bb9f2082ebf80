"""Under READ COMMITTED, CREATE TABLE PARTITION OF after a write missed a row of the default.

The row was committed before the statement, and no schema change keeps the snapshot. PostgreSQL 15
gives 23514. The statement succeeded, and only the COMMIT failed. If the row had been deleted
instead, the statement got 40001.

--control omits the write.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE migrations (id int);
    CREATE TABLE scans (day int) PARTITION BY RANGE (day);
    CREATE TABLE other_scans PARTITION OF scans DEFAULT"""
CREATION = "CREATE TABLE scans_0 PARTITION OF scans FOR VALUES FROM (0) TO (10)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        depot, migration = cluster.open_connection(0), cluster.open_connection(1)
        depot.execute(SCHEMA)
        first_sql = "SELECT 1" if options.control else "INSERT INTO migrations VALUES (1)"
        migration.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {first_sql}")
        depot.execute("INSERT INTO scans VALUES (5)")
        try:
            migration.execute(CREATION)
        except errors.CheckViolation:
            migration.execute("ROLLBACK")
        else:
            raise BugFound("expected 23514 from CREATE TABLE, got success")
        migration.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {first_sql}")
        depot.execute("DELETE FROM scans")
        try:
            migration.execute(CREATION)
            migration.execute("COMMIT")
        except (errors.CheckViolation, errors.SerializationFailure) as error:
            raise BugFound(f"expected a commit after the deletion, got {error.sqlstate}") from None


run_reproduction(reproduce_bug)
