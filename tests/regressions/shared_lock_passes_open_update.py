"""FOR SHARE commits inside an open FOR UPDATE of its row, against the order of a CACHE 1 sequence.

A price change locks the tariff and records the first id of the new price. A charge then locks the
tariff FOR SHARE, and stores a later id and time with the old price. Both commit, with default
settings. --control locks the tariff of the charge FOR UPDATE.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE SEQUENCE ledger_ids CACHE 1;
    CREATE TABLE tariffs (id int PRIMARY KEY, price int, first_id bigint, valid_from timestamptz);
    CREATE TABLE charges (id bigint PRIMARY KEY DEFAULT nextval('ledger_ids'), price int,
                          created_at timestamptz DEFAULT clock_timestamp());
    INSERT INTO tariffs VALUES (1, 10, 0, clock_timestamp())"""
LOCK_TARIFF = "SELECT price FROM tariffs WHERE id = 1 FOR "
CHANGE_PRICE = """UPDATE tariffs SET price = price + 10, first_id = nextval('ledger_ids'),
                  valid_from = clock_timestamp() WHERE id = 1"""
LIST_MISPRICED_CHARGES = """
    SELECT c.id, c.price, t.first_id, t.price, c.created_at > t.valid_from FROM charges c, tariffs t
    WHERE (c.id > t.first_id OR c.created_at > t.valid_from) AND c.price <> t.price"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        pricing, billing = cluster.open_connection(0), cluster.open_connection(1)
        pricing.execute(SCHEMA)
        try:
            pricing.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            pricing.execute(LOCK_TARIFF + "UPDATE")
            pricing.execute(CHANGE_PRICE)
            # PostgreSQL blocks this lock until the COMMIT of pricing, and returns the new price.
            billing.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            lock_mode = "UPDATE" if options.control else "SHARE"
            price = billing.execute(LOCK_TARIFF + lock_mode).fetchall()[0][0]
            billing.execute("INSERT INTO charges (price) VALUES (%s)", (price,))
            billing.execute("COMMIT")
            pricing.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        rows = cluster.open_connection().execute(LIST_MISPRICED_CHARGES).fetchall()
        if rows:
            raise BugFound(
                "expected 40001 or the new price, got (charge id, charge price, first id of the "
                f"new price, new price, is dated after the change) = {rows}"
            )


run_reproduction(reproduce_bug)
