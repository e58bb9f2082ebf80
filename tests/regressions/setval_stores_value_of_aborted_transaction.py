"""TXN2, TXN12: setval in a one-shot transaction durably stores a value that it read from an attempt
that then aborts.

The table has the ids 1 to 100. A transaction block deletes the ids above 10, and loses its vote to
the other writer (40001). While that COMMIT is undecided, a one-shot transaction on the same writer
inserts a log row and runs `SELECT setval(sequence, max(id)) FROM table`. A delay of 200 ms on that
writer's messages widens the window.

Expected: the sequence stays at 100, which is the maximum in every committed state. Actual: it is
10, and the next INSERT with a generated id fails with 23505. --control runs the one-shot
transaction after the COMMIT has failed.
"""
import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def execute_statement(connection: psycopg.Connection, sql: str) -> str | None:
    """Returns the SQLSTATE of a failure, or None."""
    try:
        connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 2
    ) as cluster, ThreadPoolExecutor() as executor:
        loser, importer, winner = (
            cluster.open_connection(0),
            cluster.open_connection(0),
            cluster.open_connection(1),
        )
        loser.execute(
            "CREATE TABLE parcels (id serial PRIMARY KEY, weight int); CREATE TABLE imports (name"
            " text)"
        )
        loser.execute("INSERT INTO parcels SELECT id, 0 FROM generate_series(1, 100) AS id")
        import_sql = (
            "INSERT INTO imports VALUES ('daily'); SELECT setval('parcels_id_seq', max(id)) FROM"
            " parcels"
        )
        importer.execute(import_sql)
        winner.execute("SET quorate.read_consistency = strong; SELECT count(*) FROM parcels")
        cluster.run_cli("cluster", "fault", "delay", "writer-1", "--ms", 200)
        loser.execute("BEGIN")
        loser.execute("DELETE FROM parcels WHERE id > 10")
        time.sleep(0.5)
        commit_result = executor.submit(execute_statement, loser, "COMMIT")
        time.sleep(0.04)
        import_result = (
            None if options.control else executor.submit(execute_statement, importer, import_sql)
        )
        time.sleep(0.04)
        winner.execute("UPDATE parcels SET weight = 1 WHERE id = 100")
        if commit_result.result() != "40001":
            raise RuntimeError(
                f"expected 40001 for the COMMIT of the DELETE, actual {commit_result.result()}"
            )
        import_sqlstate = (
            import_result.result() if import_result else execute_statement(importer, import_sql)
        )
        last_value = winner.execute("SELECT last_value FROM parcels_id_seq").fetchone()[0]
        insert_sqlstate = execute_statement(winner, "INSERT INTO parcels (weight) VALUES (0)")
        if last_value != 100:
            raise BugFound(
                f"expected last_value 100, actual {last_value}, from a DELETE that got 40001; the"
                f" setval transaction got {import_sqlstate}, and the next INSERT got"
                f" {insert_sqlstate}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
