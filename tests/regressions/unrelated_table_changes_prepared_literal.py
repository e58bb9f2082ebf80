"""SQL18: a prepared statement keeps its literals until search_path or a relation that it uses
changes.

A session prepares an INSERT with a literal that depends on TimeZone, DateStyle and the clock, and
then changes both settings. Another session creates an unrelated table or sequence in a schema other
than public. The next EXECUTE stores other values than the one before. PostgreSQL 15 stores equal
ones.

With --control, those objects are created in public.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def check_literals(dsn: str, is_control: bool) -> None:
    other = psycopg.connect(dsn, autocommit=True)
    other.execute("CREATE TABLE runs (cutoff timestamptz, day date, started_at timestamptz);"
                  "CREATE SCHEMA reports")
    failures = []
    schema = "public" if is_control else "reports"
    for change in (f"CREATE TABLE {schema}.totals (id int)", f"CREATE SEQUENCE {schema}.numbers"):
        session = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
        session.execute("SET TimeZone = 'Asia/Tokyo'; SET DateStyle = DMY")
        session.execute("PREPARE add_run AS INSERT INTO runs"
                        " VALUES ('2027-01-01', '02/01/2027', 'now') RETURNING runs::text")
        session.execute("SET TimeZone = 'UTC'; SET DateStyle = MDY")
        expected = session.execute("EXECUTE add_run").fetchall()
        other.execute(change)
        actual = session.execute("EXECUTE add_run").fetchall()
        if actual != expected:
            failures.append(f"after {change}: expected {expected[0][0]}, stored {actual[0][0]}")
    if failures:
        raise BugFound("; ".join(failures))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        check_literals(cluster.dsns[0], options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
