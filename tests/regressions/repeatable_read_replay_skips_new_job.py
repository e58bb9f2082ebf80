"""TXN9: with replay under REPEATABLE READ, SKIP LOCKED misses a job of the row's previous updater.

Two transactions update route 7, and create a job for it unless SKIP LOCKED finds one. The second is
replayed after the first has committed. Its UPDATE sees that commit, but its search skips the new
job, which nobody has locked. No fault is injected.

Expected: one job, as in PostgreSQL at every level. Actual: both commit, with two jobs.
--control uses READ COMMITTED.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connections = [cluster.open_connection(index) for index in range(2)]
        connections[0].execute(
            "CREATE TABLE routes (id int PRIMARY KEY, version int);"
            "INSERT INTO routes VALUES (7, 0);"
            "CREATE TABLE jobs (id bigserial PRIMARY KEY, route int); CREATE INDEX ON jobs (route)"
        )
        level = "READ COMMITTED" if options.control else "REPEATABLE READ"
        for connection in connections:
            connection.execute("SET quorate.on_conflict = replay")
            connection.execute(f"BEGIN ISOLATION LEVEL {level}")
            connection.execute("UPDATE routes SET version = version + 1 WHERE id = 7")
            search = "SELECT id FROM jobs WHERE route = 7 FOR UPDATE SKIP LOCKED"
            if not connection.execute(search).fetchall():
                connection.execute("INSERT INTO jobs (route) VALUES (7)")
        for connection in connections:
            try:
                connection.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                print("one transaction got 40001")
        rows = cluster.open_connection().execute("SELECT * FROM jobs").fetchall()
        if len(rows) != 1:
            raise BugFound(f"expected one job for route 7, got {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
