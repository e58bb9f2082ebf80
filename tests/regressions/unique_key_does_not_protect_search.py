"""TXN9: a SKIP LOCKED search misses a row of a transaction that a unique key orders before it.

Two READ COMMITTED transactions exclude each other by inserting one unique name into a table, and
delete it before their commits. Each then creates a job for route 7 unless SKIP LOCKED finds one.
In PostgreSQL, the second INSERT of the name waits for the first transaction. No fault is injected.

Expected: one job; the other transaction finds it or gets 40001. Actual: both commit, with two jobs.
--control omits SKIP LOCKED.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connections = [cluster.open_connection(index) for index in range(2)]
        connections[0].execute(
            "CREATE TABLE mutexes (id bigserial PRIMARY KEY, name text UNIQUE); "
            "CREATE TABLE jobs (id bigserial PRIMARY KEY, route int); CREATE INDEX ON jobs (route)"
        )
        policy = "" if options.control else "SKIP LOCKED"
        for connection in connections:
            connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            connection.execute("INSERT INTO mutexes (name) VALUES ('route 7')")
            search = f"SELECT id FROM jobs WHERE route = 7 FOR UPDATE {policy}"
            if not connection.execute(search).fetchall():
                connection.execute("INSERT INTO jobs (route) VALUES (7)")
            connection.execute("DELETE FROM mutexes WHERE name = 'route 7'")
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
