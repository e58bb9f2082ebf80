"""A LATERAL subquery that takes one invoice number per account takes one for each joined charge.

--control puts the account and its LATERAL subquery into a MATERIALIZED common table.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

ACCOUNT_COUNT = 10
SETUP = f"""
    CREATE SEQUENCE invoice_numbers;
    CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE charges (id int PRIMARY KEY, account_id int NOT NULL);
    CREATE INDEX ON charges (account_id);
    CREATE TABLE invoice_lines (invoice_number text, charge_id int);
    INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT});
    INSERT INTO charges SELECT id, id % {ACCOUNT_COUNT} + 1 FROM generate_series(1, 2000) id"""
INVOICES = """accounts CROSS JOIN LATERAL (
    SELECT accounts.id || '-' || nextval('invoice_numbers') AS number) invoice"""
INSERT_LINES = """INSERT INTO invoice_lines SELECT number, charges.id
    FROM {} JOIN charges ON charges.account_id = accounts.id"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        common_table = f"WITH invoices AS MATERIALIZED (SELECT * FROM {INVOICES}) "
        connection.execute(
            common_table + INSERT_LINES.format("invoices AS accounts")
            if options.control
            else INSERT_LINES.format(INVOICES)
        )
        [(invoice_count,)] = connection.execute(
            "SELECT count(DISTINCT invoice_number) FROM invoice_lines"
        ).fetchall()
        if invoice_count != ACCOUNT_COUNT:
            raise BugFound(f"expected {ACCOUNT_COUNT} invoice numbers, got {invoice_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
