"""Under on_conflict = wait, a locking cursor with a side effect lost the state of its DECLARE.

The cursor started at its first FETCH. All cases pass in PostgreSQL 15:

- snapshot: it returned a row that another session had inserted after the DECLARE.
- query: a plain SELECT between DECLARE and FETCH failed the FETCH with 0A000, although the
  transaction had neither written nor set a savepoint.
- columns: each FETCH calls the function for its own rows, and sees the commits before it. A
  subquery keeps the snapshot of the DECLARE, and a row that the transaction has changed is skipped.

--control omits the write of the function, and the last case.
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

COLUMNS_DECLARATION = """
    CREATE FUNCTION add_depot(id int) RETURNS bigint LANGUAGE sql
      AS 'INSERT INTO depots VALUES (id); SELECT count(*) FROM depots';
    COMMIT; BEGIN;
    DECLARE batch CURSOR FOR SELECT id, add_depot(id) * 10, (SELECT count(*) FROM depots)
      FROM jobs ORDER BY id FOR UPDATE"""
EXPECTED_RESULTS = [[(1, 20, 0)], [(2,)], [(3, 50, 0)]]


def fetch_columns(worker: psycopg.Connection, rival: psycopg.Connection) -> list[object]:
    worker.execute("BEGIN;" + COLUMNS_DECLARATION)
    rival.execute("INSERT INTO depots VALUES (8)")
    results: list[object] = []
    try:
        results.append(worker.execute("FETCH batch").fetchall())
        results.append(worker.execute("SELECT count(*) FROM depots").fetchall())
        worker.execute("DELETE FROM jobs WHERE id = 2")
        rival.execute("INSERT INTO depots VALUES (9)")
        results.append(worker.execute("FETCH ALL batch").fetchall())
        worker.execute("COMMIT")
    except psycopg.Error as error:
        results.append(error.sqlstate)
    return results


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
        if not options.control and (actual := fetch_columns(worker, rival)) != EXPECTED_RESULTS:
            failures.append(f"columns: expected {EXPECTED_RESULTS}, actual {actual}")
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
