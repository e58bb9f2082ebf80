"""TXN19, TXN9, RD2: a READ COMMITTED query misses an acknowledged commit, and no error follows.

A transaction with quorate.read_consistency = strong updates a row. Another session then inserts a
voucher. The transaction's next query does not find it, so the application rejects its request and
rolls back. PostgreSQL finds the voucher. A query that misses an earlier commit must give 40001,
but only COMMIT compares the read.

The snapshot is outdated in three ways: after an unrelated CREATE TABLE, with an open cursor, and on
a writer that gets the commit 20 ms late. Trigger: the transaction ends with ROLLBACK. The control
ends it with COMMIT.
"""
import argparse
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster


def has_missed_voucher(cluster: Cluster, cause: str, last_statement: str) -> bool:
    """Returns whether the query missed the voucher, and the transaction got no error."""
    settings = "-c quorate.read_consistency=strong"
    with cluster.open_connection(0, options=settings) as reader, cluster.open_connection(
        1
    ) as other:
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        reader.execute("UPDATE orders SET attempt_count = attempt_count + 1 WHERE id = 1")
        if cause == "schema change":
            other.execute("CREATE TABLE unrelated (id int)")
        elif cause == "open cursor":
            reader.execute("DECLARE c CURSOR FOR SELECT * FROM orders")
            reader.execute("FETCH 1 FROM c")
        other.execute("INSERT INTO vouchers VALUES (%s)", [cause])
        if cause != "lag":
            time.sleep(1.5)
        try:
            rows = reader.execute("SELECT * FROM vouchers WHERE code = %s", [cause]).fetchall()
            time.sleep(0.3)
            reader.execute(last_statement)
        except psycopg.errors.SerializationFailure:
            return False
        return not rows


def reproduce_bug(options: argparse.Namespace) -> None:
    last_statement = "COMMIT" if options.control else "ROLLBACK"
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE orders (id int PRIMARY KEY, attempt_count int)")
            connection.execute("INSERT INTO orders VALUES (1, 0), (2, 0)")
            connection.execute("CREATE TABLE vouchers (code text PRIMARY KEY)")
        causes = [
            cause
            for cause in ("schema change", "open cursor")
            if has_missed_voucher(cluster, cause, last_statement)
        ]
        cluster.run_cli(
            "cluster", "fault", "delay", "storage,writer-2", "--peers", "writer-1", "--ms", 20
        )
        causes += ["lag"] * has_missed_voucher(cluster, "lag", last_statement)
    if causes:
        raise BugFound(f"expected the voucher or 40001, actual no row and no error with: {causes}")


run_reproduction(reproduce_bug)
