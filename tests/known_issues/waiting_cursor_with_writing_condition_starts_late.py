"""Under on_conflict = wait, a locking cursor whose condition writes starts at its first FETCH.

If one of its rows has changed by then, it also returns a row that another session has inserted
after the DECLARE. PostgreSQL 15 omits that row.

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


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, rival = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(2))
        worker.execute(SCHEMA)
        query = "record_run(id) FROM jobs" if options.control else "FROM jobs WHERE record_run(id)"
        worker.execute(f"BEGIN; DECLARE batch CURSOR FOR SELECT {query} FOR UPDATE")
        rival.execute("SET lock_timeout = '1s'")
        rival.execute("INSERT INTO jobs VALUES (2)")
        # It times out if the DECLARE has locked the row.
        with contextlib.suppress(errors.LockNotAvailable):
            rival.execute("UPDATE jobs SET id = 1 WHERE id = 1")
        if (row_count := worker.execute("FETCH ALL batch").rowcount) != 1:
            raise BugFound(f"expected 1 row, got {row_count}")


run_reproduction(reproduce_bug)
