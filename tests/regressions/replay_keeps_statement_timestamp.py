"""A replayed loser of FOR UPDATE stores a statement_timestamp() from before the winner's.

Each charge locks its account, and appends the newest ledger balance plus its amount. The loser's
row then sorts before the row that it has read, so the next balance omits an acknowledged charge.
The control uses clock_timestamp().
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

LOCK_ACCOUNT = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE"
NEWEST_BALANCE = "SELECT balance FROM ledger WHERE account = 1 ORDER BY created_at DESC LIMIT 1"
APPEND_CHARGE = ("INSERT INTO ledger (account, amount, balance)"
                 f" VALUES (1, %s, ({NEWEST_BALANCE}) + %s)")


def begin_charge(connection: psycopg.Connection, amount: int) -> None:
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    connection.execute(LOCK_ACCOUNT)
    connection.execute(APPEND_CHARGE, (amount, amount))


def reproduce_bug(options: argparse.Namespace) -> None:
    function = "clock_timestamp" if options.control else "statement_timestamp"
    with start_cluster(options, "--writers", 1) as cluster:
        loser, winner = cluster.open_connection(), cluster.open_connection()
        winner.execute(
            "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
            "CREATE TABLE ledger (id bigserial PRIMARY KEY, account int, amount int, balance int,"
            f" created_at timestamptz DEFAULT {function}());"
            "INSERT INTO ledger (account, amount, balance) VALUES (1, 0, 0)"
        )
        loser.execute("SET quorate.on_conflict = replay")
        begin_charge(loser, 100)
        begin_charge(winner, 10)
        winner.execute("COMMIT")
        try:
            loser.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        begin_charge(winner, 1)
        winner.execute("COMMIT")
        rows = winner.execute("SELECT amount, balance FROM ledger ORDER BY created_at").fetchall()
        if rows[-1][1] != 111:
            raise BugFound(f"expected a final balance of 111, got (amount, balance) rows {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
