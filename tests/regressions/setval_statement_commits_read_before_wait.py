"""WAIT1, WAIT12: a function reads rows under a lock, misses the previous holder's commit, and
commits.

All sessions have quorate.on_conflict = wait. One holds an invoice FOR SHARE and adds a line.
Another calls a function, from a query of a table, that locks the invoice FOR UPDATE, counts its
lines in an exception block that is rolled back, and stores the count. It must store 1, or get
40001.

Trigger: the function has called setval before, so its statement is not repeated after the wait.
The control calls nextval.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE invoices (id int PRIMARY KEY, line_count int);
INSERT INTO invoices VALUES (1, NULL);
CREATE TABLE lines (id serial PRIMARY KEY);
CREATE TABLE requests (invoice_id int);
INSERT INTO requests VALUES (1);
CREATE SEQUENCE page_numbers;
CREATE FUNCTION close_invoice(invoice_id int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE total int;
BEGIN
    PERFORM {};
    PERFORM FROM invoices WHERE id = invoice_id FOR UPDATE;
    BEGIN
        SELECT count(*) INTO total FROM lines;
        RAISE EXCEPTION 'no discount';
    EXCEPTION WHEN raise_exception THEN NULL;
    END;
    UPDATE invoices SET line_count = total WHERE id = invoice_id;
END $$
"""


def close_invoice(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute("SELECT close_invoice(invoice_id) FROM requests")


def reproduce_bug(options: argparse.Namespace) -> None:
    call = "nextval('page_numbers')" if options.control else "setval('page_numbers', 1)"
    with start_cluster(options, "--writers", 2) as cluster:
        holder, closer = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        holder.execute(SCHEMA.format(call))
        with concurrent.futures.ThreadPoolExecutor() as pool:
            with holder.transaction():
                holder.execute("SELECT FROM invoices WHERE id = 1 FOR SHARE")
                holder.execute("INSERT INTO lines DEFAULT VALUES")
                closing = pool.submit(close_invoice, closer)
                time.sleep(1)
            closing.result()
        line_count = holder.execute("SELECT line_count FROM invoices").fetchone()[0]
    if line_count not in (1, None):
        raise BugFound(f"expected a line_count of 1, or 40001; actual {line_count} and a commit")


run_reproduction(reproduce_bug)
