"""WAIT1, WAIT4, TXN9: a soft-deleted parent gets a child, although both sides check for that.

A BEFORE DELETE trigger refuses a customer with orders, and otherwise marks it as deleted and
returns NULL. Another transaction inserts an order, and commits only if the customer is not marked.
In PostgreSQL, the DELETE locks the row FOR UPDATE before the trigger, so it and the foreign key
check wait for each other, and one of the two is refused.

Trigger: the trigger cancels the DELETE, whose lock is then only NO KEY UPDATE. In the control, the
deleting transaction runs SELECT FOR UPDATE first. The script tries quorate.on_conflict = wait in
both orders, and error.
"""
import argparse
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY, is_deleted bool DEFAULT false);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id int REFERENCES customers);
CREATE FUNCTION delete_softly() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM orders WHERE customer_id = OLD.id) THEN
        RAISE EXCEPTION 'the customer has orders';
    END IF;
    UPDATE customers SET is_deleted = true WHERE id = OLD.id;
    RETURN NULL;
END $$;
CREATE TRIGGER delete_softly BEFORE DELETE ON customers
FOR EACH ROW EXECUTE FUNCTION delete_softly()
"""
REFUSALS = (psycopg.errors.RaiseException, psycopg.errors.SerializationFailure)


def has_order_of_deleted_customer(
    cluster: Cluster, customer_id: int, policy: str, deletes_first: bool, is_control: bool
) -> bool:
    first, second = (
        cluster.open_connection(index, options=f"-c quorate.on_conflict={policy}")
        for index in (0, 1)
    )

    def delete_customer(connection: psycopg.Connection) -> None:
        if is_control:
            connection.execute(f"SELECT FROM customers WHERE id = {customer_id} FOR UPDATE")
        connection.execute(f"DELETE FROM customers WHERE id = {customer_id}")

    def insert_order(connection: psycopg.Connection) -> None:
        connection.execute(f"INSERT INTO orders (customer_id) VALUES ({customer_id})")
        query = f"SELECT is_deleted FROM customers WHERE id = {customer_id}"
        if connection.execute(query).fetchone()[0]:
            raise psycopg.Rollback

    first_body, second_body = (delete_customer, insert_order)[:: 1 if deletes_first else -1]

    def run_second_transaction() -> None:
        with contextlib.suppress(*REFUSALS), second.transaction():
            second_body(second)

    with first, second, concurrent.futures.ThreadPoolExecutor() as pool:
        first.isolation_level = second.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        first.execute(f"INSERT INTO customers VALUES ({customer_id})")
        with contextlib.suppress(*REFUSALS), first.transaction():
            first_body(first)
            second_transaction = pool.submit(run_second_transaction)
            concurrent.futures.wait([second_transaction], timeout=2)
        second_transaction.result()
        first.execute("SET quorate.read_consistency = strong")
        return first.execute(
            "SELECT is_deleted AND EXISTS (SELECT FROM orders WHERE customer_id = customers.id)"
            f" FROM customers WHERE id = {customer_id}"
        ).fetchone()[0]


def reproduce_bug(options: argparse.Namespace) -> None:
    cases = [("wait", True), ("wait", False), ("error", True)]
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        failures = [
            f"{policy}, {'DELETE' if deletes_first else 'INSERT'} first"
            for customer_id, (policy, deletes_first) in enumerate(cases)
            if has_order_of_deleted_customer(
                cluster, customer_id, policy, deletes_first, options.control
            )
        ]
    if failures:
        raise BugFound(f"expected no order of a deleted customer, actual one in each of {failures}")


run_reproduction(reproduce_bug)
