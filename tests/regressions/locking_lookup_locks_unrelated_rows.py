"""An UPDATE of two items locks all 1,000 products through a locking subquery without a LIMIT.

A concurrent UPDATE of two other items then changes no row or stores NULL (SKIP LOCKED), or gets
55P03 (NOWAIT).
--control puts the condition on orders.id instead of the equal items.order_id.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

EXPECTED_PRICES = [[5, 6], [900, 901]]
SETUP = """
    CREATE TABLE products (id int PRIMARY KEY, price int);
    CREATE TABLE orders (id int PRIMARY KEY, product_id int);
    CREATE TABLE items (id int PRIMARY KEY, order_id int, price int);
    CREATE INDEX ON items (order_id);
    INSERT INTO products SELECT id, id FROM generate_series(1, 1000) id;
    INSERT INTO orders SELECT id, id FROM products;
    INSERT INTO items SELECT id, id FROM products"""
LOOKUP = "(SELECT price FROM products WHERE id = orders.product_id FOR UPDATE {policy})"
SOURCES = {
    "lateral": f"orders, LATERAL {LOOKUP} product (new_price)",
    "scalar": f"(SELECT id, {LOOKUP} new_price FROM orders) orders",
}


def run_updates(connections: list[psycopg.Connection], column: str) -> dict[str, list]:
    """Returns the stored prices or SQLSTATE of each connection, for each source and lock policy."""
    results = {}
    for name, source in SOURCES.items():
        for policy in ("SKIP LOCKED", "NOWAIT"):
            outcomes = results[f"{name} {policy}"] = []
            for connection, order_ids in zip(connections, ("5, 6", "900, 901")):
                connection.execute("BEGIN")
                try:
                    cursor = connection.execute(
                        f"UPDATE items SET price = new_price FROM {source.format(policy=policy)} "
                        f"WHERE orders.id = items.order_id AND {column} IN ({order_ids}) "
                        "RETURNING items.price"
                    )
                    outcomes.append([price for (price,) in cursor])
                except psycopg.errors.LockNotAvailable as error:
                    outcomes.append(error.sqlstate)
            for connection in connections:
                connection.execute("ROLLBACK")
    return results


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connections = [cluster.open_connection(), cluster.open_connection()]
        connections[0].execute(SETUP)
        results = run_updates(connections, "orders.id" if options.control else "items.order_id")
        if any(outcomes != EXPECTED_PRICES for outcomes in results.values()):
            raise BugFound(f"expected prices {EXPECTED_PRICES} in every case, got {results}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
