"""A statement that changes no row passes the lock of a holder that only reads the locked table.

Each session counts the table that the other one writes. PostgreSQL would make the DELETE wait, so
one count must be 1, or one commit must fail. With --control, the holder does not read guards.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        holder, rival = cluster.open_connection(), cluster.open_connection()
        holder.execute("CREATE TABLE guards AS SELECT 1 AS id")
        holder.execute("CREATE TABLE first_counts (n int); CREATE TABLE second_counts (n int)")
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK guards IN SHARE MODE")
        if not options.control:
            holder.execute("TABLE guards")
        holder.execute("INSERT INTO first_counts SELECT count(*) FROM second_counts")
        rival.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        rival.execute("DELETE FROM guards WHERE id = 9")
        rival.execute("INSERT INTO second_counts SELECT count(*) FROM first_counts")
        try:
            holder.execute("COMMIT")
            rival.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        counts = holder.execute("TABLE first_counts UNION ALL TABLE second_counts").fetchall()
        if counts == [(0,), (0,)]:
            raise BugFound("expected counts 0 and 1 or 40001, got 0 and 0")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
