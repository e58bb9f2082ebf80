"""WAIT1, WAIT12: a transaction gets 40001 because a waiting session updates a row that it only
read.

All sessions have quorate.on_conflict = wait. The transaction updates one table and reads a row of
another. A second session then updates that row and commits. PostgreSQL commits both.

Trigger: the query also calls nextval, setval or pg_notify, is a COPY TO, or is a cursor that calls
a volatile function. It neither locks nor waits. The control reads the row with a plain query.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE invoices (id int PRIMARY KEY, total int);
INSERT INTO invoices VALUES (1, 0);
CREATE TABLE prices (id int PRIMARY KEY, price int);
INSERT INTO prices VALUES (1, 1);
CREATE SEQUENCE line_numbers;
CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS
'BEGIN RETURN (SELECT price FROM prices WHERE id = 1); END'
"""
QUERIES = [
    "SELECT nextval('line_numbers'), price FROM prices WHERE id = 1",
    "SELECT pg_notify('prices', price::text) FROM prices WHERE id = 1",
    "SELECT setval('line_numbers', (SELECT max(price) FROM prices))",
    "COPY prices TO STDOUT",
    "DECLARE lines CURSOR FOR SELECT get_price() FROM invoices; FETCH ALL FROM lines",
]


def run_transaction(cluster: Cluster, query: str) -> str | None:
    """Returns the SQLSTATE of a failure."""
    reader, updater = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with reader, updater:
        try:
            with reader.transaction():
                reader.execute("UPDATE invoices SET total = total + 1 WHERE id = 1")
                if query.startswith("COPY"):
                    with reader.cursor().copy(query) as copy:
                        list(copy)
                else:
                    reader.execute(query)
                updater.execute("UPDATE prices SET price = price + 1 WHERE id = 1")
        except psycopg.Error as error:
            return error.sqlstate
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    queries = ["SELECT price FROM prices WHERE id = 1"] if options.control else QUERIES
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        failures = {
            query: sqlstate for query in queries if (sqlstate := run_transaction(cluster, query))
        }
    if failures:
        raise BugFound(f"expected each transaction to commit, actual errors {failures}")


run_reproduction(reproduce_bug)
