"""A caught error does not release the advisory lock of its block, in a routine that cannot write.

Promises FN3 and FN10. As ROLLBACK TO does, an exception handler must release the transaction-level
locks that its block has taken. In a STABLE function, and in a VOLATILE one that a read-only READ
COMMITTED query of a table calls, they stay until the transaction ends.

--control calls the VOLATILE function without a table.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

FUNCTION = """
    CREATE FUNCTION try_{0}() RETURNS bool {0} LANGUAGE plpgsql AS $$
      BEGIN PERFORM pg_advisory_xact_lock(1); RAISE 'rejected'; EXCEPTION WHEN OTHERS
        THEN RETURN false; END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection, other = cluster.open_connection(), cluster.open_connection()
        connection.execute("CREATE TABLE jobs (id int); INSERT INTO jobs VALUES (1)")
        for volatility in ("stable", "volatile"):
            connection.execute(FUNCTION.format(volatility))
        for query in ("SELECT try_stable()", "SELECT try_volatile() FROM jobs"):
            connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
            connection.execute("SELECT try_volatile()" if options.control else query)
            if not other.execute("SELECT pg_try_advisory_xact_lock(1)").fetchall()[0][0]:
                failures.append(f"{query}: expected a free lock, actual a held one")
            connection.rollback()
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
