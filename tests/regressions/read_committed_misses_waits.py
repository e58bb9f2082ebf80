"""Under READ COMMITTED, both sessions of these schedules succeed although PostgreSQL would wait.

In each schedule, `second` runs while the transaction of `first` is open, and `query` must then
return no row. --control commits that transaction before `second`.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE staging AS SELECT 1 AS id;
    CREATE TABLE reports (id int PRIMARY KEY);
    CREATE TABLE marks (id int PRIMARY KEY, is_pending bool);
    CREATE TABLE jobs (id serial PRIMARY KEY, is_done bool);
    INSERT INTO marks VALUES (1, true)"""
SCHEDULES = {
    "TRUNCATE after a SELECT": {
        "first": ["SELECT id FROM staging"],
        "second": ["TRUNCATE staging", "DELETE FROM reports"],
        "last": ["INSERT INTO reports VALUES (1)", "COMMIT"],
        "query": "TABLE reports",
    },
    "lock that is rolled back": {
        "first": ["UPDATE marks SET is_pending = false WHERE id = 1",
                  "UPDATE jobs SET is_done = true WHERE NOT is_done", "SELECT pg_sleep(0.3)"],
        "second": ["INSERT INTO jobs (is_done) VALUES (false)", "BEGIN",
                   "SELECT FROM marks WHERE id = 1 FOR UPDATE", "ROLLBACK",
                   "UPDATE marks SET is_pending = true WHERE id = 1 AND NOT is_pending"],
        "last": ["COMMIT"],
        "query": "SELECT jobs.id FROM marks, jobs WHERE NOT is_pending AND NOT is_done",
    },
}


def reproduce_bug(options: argparse.Namespace) -> None:
    wrong_names = []
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SETUP)
        steps = ("first", "last", "second") if options.control else ("first", "second", "last")
        for name, schedule in SCHEDULES.items():
            first, second = cluster.open_connection(0), cluster.open_connection(1)
            first.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            try:
                for step in steps:
                    for statement in schedule[step]:
                        (second if step == "second" else first).execute(statement)
            except psycopg.errors.SerializationFailure:
                continue
            if cluster.open_connection().execute(schedule["query"]).fetchall():
                wrong_names.append(name)
    if wrong_names:
        raise BugFound(f"expected 40001 or no row, got a row in {wrong_names}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
