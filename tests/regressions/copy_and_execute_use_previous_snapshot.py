"""WAIT1, WAIT3, WAIT12: COPY and the arguments of EXECUTE miss an earlier commit.

All sessions have quorate.on_conflict = wait. A transaction runs one statement. Another session then
commits a customer, and 1.5 s later the transaction continues. Nothing waits for a lock.
- COPY FROM of an order of that customer must succeed. It gets 40001.
- COPY TO must count the customer. It does not, and the commit gets 40001.
- EXECUTE with a function as its argument must count the customer. It does not, and commits.

Trigger: these statements keep the snapshot of the previous one. In the control, a query precedes
them.
"""
import argparse
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE imports (id serial PRIMARY KEY);
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE orders (id serial PRIMARY KEY, customer_id int REFERENCES customers);
CREATE FUNCTION count_customers() RETURNS bigint STABLE LANGUAGE sql AS
'SELECT count(*) FROM customers'
"""


def copy_order(connection: psycopg.Connection) -> int:
    with connection.cursor() as cursor:
        with cursor.copy("COPY orders (customer_id) FROM STDIN") as copy:
            copy.write("1\n")
        return cursor.rowcount


def copy_count(connection: psycopg.Connection) -> int:
    with connection.cursor().copy("COPY (SELECT count(*) FROM customers) TO STDOUT") as copy:
        return int(list(copy.rows())[0][0])


def execute_count(connection: psycopg.Connection) -> int:
    return connection.execute("EXECUTE echo(count_customers())").fetchone()[0]


CASES = {
    "COPY FROM": ("INSERT INTO imports DEFAULT VALUES", copy_order),
    "COPY TO": ("INSERT INTO imports DEFAULT VALUES", copy_count),
    "EXECUTE": ("SELECT pg_advisory_xact_lock(1)", execute_count),
}


def run_case(cluster: Cluster, name: str, is_control: bool) -> list[int | str | None]:
    """Returns the count of the statement and the SQLSTATE of a failure, if there are any."""
    first_statement, run_statement = CASES[name]
    results: list[int | str | None] = []
    importer, other = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with importer, other:
        importer.execute("DELETE FROM orders; DELETE FROM customers")
        importer.execute("PREPARE echo (bigint) AS SELECT $1")
        try:
            with importer.transaction():
                importer.execute(first_statement)
                other.execute("INSERT INTO customers VALUES (1)")
                time.sleep(1.5)
                if is_control:
                    importer.execute("SELECT count(*) FROM imports")
                results.append(run_statement(importer))
        except psycopg.Error as error:
            results.append(error.sqlstate)
    return results


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        results = {name: run_case(cluster, name, options.control) for name in CASES}
    if any(result != [1] for result in results.values()):
        raise BugFound(f"expected a count of 1 and no error in each case, actual {results}")


run_reproduction(reproduce_bug)
