"""WAIT1: among waiting sessions, COMMIT gets 40001 because a row that it only read has changed.

After a write, a block calls a STABLE function, which calls one with the default volatility, which
reads a rate. Another waiting session later updates the rate. Nobody waits, but COMMIT fails.
PostgreSQL 15 and commit 4191b42a commit.

Trigger: a VOLATILE function inside a STABLE one. --control declares both STABLE.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE rates (id int PRIMARY KEY, cents int); INSERT INTO rates VALUES (1, 10);
CREATE TABLE invoices (id int PRIMARY KEY, cents int); INSERT INTO invoices VALUES (1, 0);
CREATE FUNCTION get_rate() RETURNS int {} LANGUAGE plpgsql AS
'BEGIN RETURN (SELECT cents FROM rates WHERE id = 1); END';
CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE plpgsql AS
'BEGIN RETURN 2 * get_rate(); END'"""
SETTINGS = "-c quorate.on_conflict=wait"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        rival = cluster.open_connection(1, options=SETTINGS)
        rival.execute(SCHEMA.format("STABLE" if options.control else ""))
        session = cluster.open_connection(0, options=SETTINGS)
        session.execute("BEGIN")
        session.execute("UPDATE invoices SET cents = 1 WHERE id = 1")
        assert session.execute("SELECT get_price()").fetchall() == [(20,)]
        rival.execute("UPDATE rates SET cents = 11 WHERE id = 1")
        try:
            session.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected COMMIT, got 40001: {error.diag.message_primary}") from None


run_reproduction(reproduce_bug)
