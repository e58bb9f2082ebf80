"""TXN9: under READ COMMITTED, a constraint that follows a write was checked against old rows.

It failed over a row that an acknowledged commit had corrected, and succeeded over one that such a
commit had made invalid. After an earlier schema change, the snapshot is kept, so the first case
gets 40001. With --control, that commit precedes a block that does not wait.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE counters AS SELECT 0 AS total;
    CREATE TABLE prices (cents int PRIMARY KEY); INSERT INTO prices VALUES (0), (1), (2), (3);
    CREATE TABLE all_reports (id int NOT NULL, cents int) PARTITION BY RANGE (cents);
    CREATE TABLE reports (id int PRIMARY KEY, cents int);
    INSERT INTO reports VALUES (1, 1), (2, 2), (3, 3)"""
ADD_FOREIGN_KEY = "ALTER TABLE reports ADD FOREIGN KEY (cents) REFERENCES prices"
ADD_UNIQUE = "CREATE UNIQUE INDEX ON reports (cents)"
CORRECT_ROW = "UPDATE reports SET cents = 2 WHERE id = 2"


def get_update(cents: str) -> str:
    return f"UPDATE reports SET cents = {cents} WHERE id = 2"


# The constraint, its SQLSTATE, a violation, and the correction of that.
CASES = [
    ("ALTER TABLE reports ADD CHECK (cents < 500)", "23514", get_update("873"), CORRECT_ROW),
    ("ALTER TABLE reports ALTER cents SET NOT NULL", "23502", get_update("NULL"), CORRECT_ROW),
    (ADD_UNIQUE, "23505", get_update("1"), CORRECT_ROW),
    (ADD_UNIQUE, "23505", get_update("3"), CORRECT_ROW),
    (ADD_FOREIGN_KEY, "23503", get_update("873"), CORRECT_ROW),
    (ADD_FOREIGN_KEY, "23503", "DELETE FROM prices WHERE cents = 2",
     "INSERT INTO prices VALUES (2)"),
    ("ALTER TABLE all_reports ATTACH PARTITION reports FOR VALUES FROM (0) TO (500)", "23514",
     get_update("873"), CORRECT_ROW),
]
WRITE = "UPDATE counters SET total = 1"
ALTER = "ALTER TABLE counters ADD note text"
UNRELATED_INSERT = "INSERT INTO reports VALUES (4, 0)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        migrator, clerk = cluster.open_connection(0), cluster.open_connection(1)
        clerk.execute(SCHEMA)
        failures = []

        def check_block(first_sql: str, commit_sql: str, sql: str, *sqlstates: str | None) -> None:
            if options.control:
                clerk.execute(commit_sql)
            migrator.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {first_sql}")
            if not options.control:
                clerk.execute(commit_sql)
            sqlstate = None
            try:
                migrator.execute(sql)
            except psycopg.DatabaseError as error:
                sqlstate = error.sqlstate
            migrator.execute("ROLLBACK")
            if sqlstate not in sqlstates:
                failures.append(f"{first_sql}; {sql}: expected {sqlstates}, got {sqlstate}")

        for policy in ["error"] if options.control else ["error", "replay", "wait"]:
            migrator.execute(f"SET quorate.on_conflict = {policy}")
            for sql, sqlstate, violation, correction in CASES:
                check_block(WRITE, violation, sql, sqlstate)
                check_block(WRITE, correction, sql, None)
                clerk.execute(violation)
                # A busy table must not hide a violation behind 40001.
                check_block(ALTER, UNRELATED_INSERT, sql, sqlstate)
                clerk.execute("DELETE FROM reports WHERE id = 4")
                check_block(ALTER, correction, sql, None, "40001")
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
