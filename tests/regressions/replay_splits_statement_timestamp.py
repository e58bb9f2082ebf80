"""A replay gives the statements of one query message different values of statement_timestamp().

The message closes a tariff and opens the next at statement_timestamp(). In PostgreSQL, and without
a replay, both values are equal. After a replay the history has a gap. --control omits the rival.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CHANGE_TARIFF = (
    "UPDATE tariffs SET valid_to = statement_timestamp() WHERE valid_to IS NULL;"
    "INSERT INTO tariffs VALUES (2, statement_timestamp(), NULL)"
)
COUNT_CHANGE = "UPDATE counters SET change_count = change_count + 1"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        loser, winner = cluster.open_connection(), cluster.open_connection()
        winner.execute(
            "CREATE TABLE counters (change_count int); INSERT INTO counters VALUES (0);"
            "CREATE TABLE tariffs (id int PRIMARY KEY, valid_from timestamptz,"
            " valid_to timestamptz);"
            "INSERT INTO tariffs VALUES (1, now(), NULL)"
        )
        loser.execute("SET quorate.on_conflict = replay")
        loser.execute("BEGIN")
        loser.execute(f"{COUNT_CHANGE}; {CHANGE_TARIFF}")
        if not options.control:
            winner.execute(COUNT_CHANGE)
        try:
            loser.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        (gap,) = loser.execute(
            "SELECT max(valid_from) - max(valid_to) FROM tariffs"
        ).fetchone()
        if gap:
            raise BugFound(f"expected no gap between the tariffs, got {gap}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
