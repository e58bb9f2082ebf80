"""Under on_conflict = wait, a locking cursor whose condition writes started at its first FETCH.

If one of its rows had changed by then, it also returned a row that another session had inserted
after the DECLARE. PostgreSQL 15 omits that row. The fetch may get 40001 instead, if a retry works.

--control calls the function in the select list instead.
"""
import argparse
import contextlib

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1); CREATE TABLE runs (id int);
    CREATE FUNCTION record_run(id int) RETURNS bool LANGUAGE sql
      AS 'INSERT INTO runs VALUES (id) RETURNING true'"""


def check_cursor(options: argparse.Namespace, accepts_conflict: bool) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, rival = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(2))
        worker.execute(SCHEMA)
        query = "record_run(id) FROM jobs" if options.control else "FROM jobs WHERE record_run(id)"
        declaration = f"BEGIN; DECLARE batch CURSOR FOR SELECT {query} FOR UPDATE"
        worker.execute(declaration)
        rival.execute("SET lock_timeout = '1s'")
        rival.execute("INSERT INTO jobs VALUES (2)")
        # It times out if the DECLARE has locked the row.
        with contextlib.suppress(errors.LockNotAvailable):
            rival.execute("UPDATE jobs SET id = 1 WHERE id = 1")
        expected_count = 1
        try:
            row_count = worker.execute("FETCH ALL batch").rowcount
        except errors.SerializationFailure as error:
            if not accepts_conflict:
                raise BugFound(f"expected 1 row, got 40001: {error.diag.message_primary}") from None
            worker.execute(f"ROLLBACK; {declaration}")
            expected_count = 2
            row_count = worker.execute("FETCH ALL batch").rowcount
        worker.execute("COMMIT")
        run_count = worker.execute("SELECT count(*) FROM runs").fetchone()[0]
        if (row_count, run_count) != (expected_count, expected_count):
            raise BugFound(
                f"expected {expected_count} rows and runs, got {row_count} and {run_count}")


def reproduce_bug(options: argparse.Namespace) -> None:
    check_cursor(options, accepts_conflict=not options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
