"""LOCK TABLE in a mode up to ROW EXCLUSIVE must exclude the holder of a conflicting mode.

With --control, the inserter locks in SHARE ROW EXCLUSIVE mode.
"""
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def close_period(holder, mode):
    try:
        holder.execute(BEGIN)
        holder.execute(f"LOCK entries IN {mode} MODE")
        holder.execute(
            "UPDATE period SET is_closed = true, total = (SELECT sum(amount) FROM entries)"
        )
        holder.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        holder.execute("ROLLBACK")


def check_schedules(inserter, holder, cases):
    failures = []
    for inserter_mode, holder_mode in cases:
        holder.execute("DROP TABLE IF EXISTS entries, period")
        holder.execute("CREATE TABLE entries (amount int); INSERT INTO entries VALUES (1)")
        holder.execute("CREATE TABLE period AS SELECT false AS is_closed, 0 AS total")
        inserter.execute(BEGIN)
        inserter.execute(f"LOCK entries IN {inserter_mode} MODE")
        assert inserter.execute("SELECT is_closed FROM period").fetchone() == (False,)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(close_period, holder, holder_mode)
            concurrent.futures.wait([future], timeout=2)
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                inserter.execute("INSERT INTO entries VALUES (5)")
                inserter.execute("COMMIT")
            inserter.execute("ROLLBACK")
            future.result()
        is_closed, total, amount_sum = holder.execute(
            "SELECT *, (SELECT sum(amount) FROM entries) FROM period"
        ).fetchone()
        if is_closed and total != amount_sum:
            failures.append(f"{inserter_mode} and {holder_mode}: total {total}, sum {amount_sum}")
    if failures:
        raise BugFound("expected total = sum(amount) once closed, got\n" + "\n".join(failures))


def reproduce_bug(options):
    cases = [
        ("ROW EXCLUSIVE", "SHARE"),
        ("ROW EXCLUSIVE", "EXCLUSIVE"),
        ("ROW SHARE", "EXCLUSIVE"),
        ("ACCESS SHARE", "ACCESS EXCLUSIVE"),
    ]
    if options.control:
        cases = [("SHARE ROW EXCLUSIVE", "SHARE"), ("SHARE ROW EXCLUSIVE", "EXCLUSIVE")]
    with start_cluster(options, "--writers", 2, "--cache-mb", 64) as cluster:
        settings = "-c quorate.read_consistency=strong"
        check_schedules(*(cluster.open_connection(i, options=settings) for i in range(2)), cases)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
