"""An imported snapshot applies a later GRANT to an earlier definition (SEC7, SEC10, SEC15).

A role with REPLICATION exports a snapshot. A superuser then removes confidential data from a table
(DROP COLUMN), a view and a SECURITY DEFINER function, and only afterwards grants access to them.
With the imported snapshot, the role reads the card number through each. Release 0.4.0 gives 42501.

--control imports no snapshot.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE USER depot REPLICATION PASSWORD 'depot';
    CREATE TABLE customers (id int, card text);
    INSERT INTO customers VALUES (1, '4111-1111');
    CREATE TABLE cards (author name, card text);
    INSERT INTO cards VALUES ('billing', '4111-1111');
    CREATE VIEW own_cards AS SELECT card FROM cards;
    CREATE FUNCTION get_card() RETURNS text STABLE SECURITY DEFINER
      LANGUAGE sql AS 'SELECT card FROM public.cards';
    REVOKE EXECUTE ON FUNCTION get_card FROM PUBLIC"""

MIGRATION = """
    ALTER TABLE customers DROP COLUMN card;
    CREATE OR REPLACE VIEW own_cards AS SELECT card FROM cards WHERE author = current_user;
    CREATE OR REPLACE FUNCTION get_card() RETURNS text STABLE SECURITY DEFINER
      LANGUAGE sql AS 'SELECT right(card, 2) FROM public.cards'"""

GRANTS = """
    GRANT SELECT ON customers, own_cards TO depot;
    GRANT EXECUTE ON FUNCTION get_card TO depot"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        superuser = cluster.open_connection()
        superuser.execute(SCHEMA)
        exporter = cluster.open_connection(user="depot", password="depot", replication="database")
        snapshot_name = exporter.execute(
            "CREATE_REPLICATION_SLOT feed TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT").fetchone()[2]
        superuser.execute(MIGRATION)
        superuser.execute(GRANTS)
        depot = cluster.open_connection(user="depot", password="depot")
        failures = []
        for query in ("TABLE customers", "TABLE own_cards", "SELECT get_card()"):
            depot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            if not options.control:
                depot.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            try:
                rows = depot.execute(query).fetchall()
            except psycopg.errors.InsufficientPrivilege:
                rows = []
            depot.execute("ROLLBACK")
            if "4111" in str(rows):
                failures.append(f"{query}: expected 42501 or no card number, actual {rows}")
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
