"""A definition of release 0.4.0 with ROW(composite) BETWEEN failed with 42804 after the upgrade.

That release compared the one field of the row with the bounds. Later that happened only if the
types were identical, and so not if the field had a domain over the bounds' type. Such a CHECK
rejected every INSERT and did not restore, and such a view made pg_dump fail. The script runs the
statement that the backup of that release has.

--control gives the column the composite type itself.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TYPE price AS (amount int, currency text);
    CREATE DOMAIN list_price AS price;
    CREATE TABLE offers (cost {type_name})"""
RESTORE = """
    SET quorate.restore_mode = on;
    ALTER TABLE offers ADD CONSTRAINT offers_cost_check
      CHECK ((ROW(cost) BETWEEN '(0,EUR)'::price AND '(5,EUR)'::price)) NOT VALID;
    INSERT INTO offers VALUES ('(1,EUR)')"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA.format(type_name="price" if options.control else "list_price"))
        try:
            connection.execute(RESTORE)
        except psycopg.errors.DatatypeMismatch as error:
            raise BugFound(f"expected success, actual {error.sqlstate}") from None


run_reproduction(reproduce_bug)
