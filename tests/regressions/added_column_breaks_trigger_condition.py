"""SCH2, BAK11: adding a column named `old` or `new` breaks a trigger's WHEN (OLD IS DISTINCT FROM
NEW).

ALTER TABLE succeeds, and every UPDATE then fails with 42702. PostgreSQL 15 keeps the condition.
--control names the column old_price.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            """
            CREATE TABLE rates (price int);
            INSERT INTO rates VALUES (1);
            CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE TRIGGER keep_row BEFORE UPDATE ON rates FOR EACH ROW
              WHEN (OLD IS DISTINCT FROM NEW) EXECUTE FUNCTION keep_row()"""
        )
        try:
            connection.execute(
                f"ALTER TABLE rates ADD {'old_price' if options.control else 'old'} int"
            )
        except psycopg.errors.FeatureNotSupported:
            return
        try:
            connection.execute("UPDATE rates SET price = 2")
        except psycopg.Error as error:
            raise BugFound(
                f"expected UPDATE 1, got {error.sqlstate}: {error.diag.message_primary}"
            ) from None


run_reproduction(reproduce_bug)
