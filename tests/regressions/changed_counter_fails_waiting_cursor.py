"""With waiting, the first FETCH of a cursor whose condition updates a counter got 40001.

Another session has updated that counter since the DECLARE, but no row of the cursor.
PostgreSQL 15 returns all jobs and counts each once. --control omits that update.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE jobs AS SELECT generate_series(1, 3) id; CREATE TABLE counters AS SELECT 0 total;
    CREATE FUNCTION count_job() RETURNS bool LANGUAGE sql
      AS 'UPDATE counters SET total = total + 1 RETURNING true'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, rival = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in range(2))
        rival.execute(SCHEMA)
        worker.execute(
            "BEGIN; DECLARE batch CURSOR FOR SELECT id FROM jobs WHERE count_job() FOR UPDATE")
        if not options.control:
            rival.execute("UPDATE counters SET total = total + 100")
        try:
            rows = worker.execute("FETCH 1 batch").fetchall()
            rows += worker.execute("FETCH ALL batch").fetchall()
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected no 40001, actual {error.diag.message_primary}") from None
        rows += rival.execute("TABLE counters").fetchall()
        expected = [(1,), (2,), (3,), (3 if options.control else 103,)]
        if rows != expected:
            raise BugFound(f"expected the jobs and the total {expected}, actual {rows}")


run_reproduction(reproduce_bug)
