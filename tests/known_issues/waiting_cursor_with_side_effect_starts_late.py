"""Under on_conflict = wait, a locking cursor with a side effect loses the state of its DECLARE.

The cursor starts at its first FETCH. Both cases pass in PostgreSQL 15:

- snapshot: it returns a row that another session inserted after the DECLARE.
- query: a plain SELECT between DECLARE and FETCH fails the FETCH with 0A000, although the
  transaction has neither written nor set a savepoint.

--control omits the write of the function.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int);
    INSERT INTO jobs VALUES (1, 0), (2, 0);
    CREATE TABLE depots (id int);
    CREATE FUNCTION format_label(id int) RETURNS text LANGUAGE plpgsql
      AS $$BEGIN {} RETURN 'job ' || id; END$$"""

DECLARATION = "BEGIN; DECLARE batch CURSOR FOR SELECT id, format_label(id) FROM jobs FOR UPDATE"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, rival = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(2))
        worker.execute(SCHEMA.format("" if options.control else "INSERT INTO depots VALUES (id);"))

        def fetch_ids() -> list[int] | str | None:
            try:
                return [row[0] for row in worker.execute("FETCH ALL batch")]
            except psycopg.Error as error:
                return error.sqlstate
            finally:
                worker.execute("ROLLBACK")

        worker.execute(DECLARATION)
        worker.execute("SELECT count(*) FROM depots")
        actual_by_case = {"query": fetch_ids()}

        worker.execute(DECLARATION)
        rival.execute("SET lock_timeout = '1s'")
        rival.execute("INSERT INTO jobs VALUES (3, 0)")
        # It times out if the DECLARE has locked the row.
        with contextlib.suppress(psycopg.errors.LockNotAvailable):
            rival.execute("UPDATE jobs SET attempt_count = 1 WHERE id = 1")
        actual_by_case["snapshot"] = fetch_ids()
        failures = [f"{case}: expected [1, 2], actual {actual}"
                    for case, actual in actual_by_case.items() if actual != [1, 2]]
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
