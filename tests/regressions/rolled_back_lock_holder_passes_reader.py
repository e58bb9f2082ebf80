"""TXN9, LCK11: the holder of a table lock that rolled back had results that PostgreSQL forbids.

A READ COMMITTED worker reads `jobs`, and a setting that a third session then changes. The holder
locks or alters `jobs`, and sees that change. In PostgreSQL it waits for the worker, and so counts
the worker's result. It counted none, and neither session got 40001.

--control lets the worker commit before the lock.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE jobs (id int); CREATE TABLE results (id int);
CREATE TABLE settings AS SELECT 0 AS version"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
ALTER = "ALTER TABLE jobs ADD COLUMN note text"
# The holder's lock, its statements before the worker's commit, and those after it.
CASES = [
    ("LOCK jobs", [], ["ROLLBACK"]),
    (ALTER, [], ["ROLLBACK"]),
    (ALTER, ["ROLLBACK"], []),
    (f"SAVEPOINT early; {ALTER}", ["ROLLBACK TO early", "COMMIT"], []),
]


def has_forbidden_results(
    cluster: Cluster, is_control: bool, lock: str, early_steps: list[str], late_steps: list[str]
) -> bool:
    """The step "disconnect" closes the holder's connection."""
    worker, holder, editor = (cluster.open_connection(index) for index in (0, 1, 0))
    editor.execute("DELETE FROM results")
    finish_job = "INSERT INTO results VALUES (1); COMMIT"
    try:
        worker.execute(f"{BEGIN}; SELECT version, (SELECT count(*) FROM jobs) FROM settings")
        editor.execute("UPDATE settings SET version = version + 1")
        if is_control:
            worker.execute(finish_job)
        holder.execute(f"{BEGIN}; {lock}")
        query = "SELECT (SELECT count(*) FROM results), version FROM settings"
        result_count = holder.execute(query).fetchone()[0]
        for step in early_steps:
            holder.execute(step)
        if not is_control:
            worker.execute(finish_job)
        for step in late_steps:
            holder.close() if step == "disconnect" else holder.execute(step)
        return result_count == 0
    except psycopg.errors.SerializationFailure:
        return False
    finally:
        worker.close()
        holder.close()


def check_cases(options: argparse.Namespace, cases: list[tuple[str, list[str], list[str]]]) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        failures = [
            case for case in cases if has_forbidden_results(cluster, options.control, *case)
        ]
    if failures:
        raise BugFound(f"expected 40001 or a count of 1, actual a count of 0 with {failures}")


if __name__ == "__main__":
    run_reproduction(lambda options: check_cases(options, CASES))
