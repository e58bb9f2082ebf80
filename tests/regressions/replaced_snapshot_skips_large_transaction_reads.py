"""docs/transactions.md, "Isolation": a REPEATABLE READ transaction that uses FOR UPDATE fails if a
row that it read after its first query has changed. Here it commits.

Trigger: its first statement matches a recent loser of another connection, so its snapshot is
replaced after a turn. It then reads a row, stops buffering (65,536 reads or a schema change), and
only then locks a row. The reads of the buffered phase are not validated.

The control omits the losses of the other connection, and gets 40001.

Depends on timing.
"""
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

OPENING_STATEMENT = "UPDATE counters SET total = total + 1 WHERE id = 1"
MANY_READS = "SELECT sum((SELECT id FROM orders WHERE id = n)) FROM generate_series(1, 66000) n"


def lose_twice(loser, winner):
    for _ in range(2):
        with contextlib.suppress(psycopg.errors.SerializationFailure), loser.transaction():
            loser.execute(OPENING_STATEMENT)
            winner.execute(OPENING_STATEMENT)


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster:
        subject, loser, other = (cluster.open_connection() for _ in range(3))
        other.execute(
            """CREATE TABLE counters (id int PRIMARY KEY, total int);
              INSERT INTO counters VALUES (1, 0);
            CREATE TABLE tariffs (id int PRIMARY KEY, price int);
              INSERT INTO tariffs VALUES (1, 10);
            CREATE TABLE orders (id int PRIMARY KEY, price int); INSERT INTO orders VALUES (1, 0)"""
        )
        if not options.control:
            lose_twice(loser, other)
        try:
            with subject.transaction():
                subject.execute(OPENING_STATEMENT)
                other.execute("UPDATE tariffs SET price = 20 WHERE id = 1")
                price = subject.execute("SELECT price FROM tariffs WHERE id = 1").fetchone()[0]
                subject.execute(MANY_READS)
                subject.execute("SELECT FROM orders WHERE id = 1 FOR UPDATE")
                subject.execute(f"UPDATE orders SET price = {price} WHERE id = 1")
        except psycopg.errors.SerializationFailure:
            return
        if price != 20:
            raise BugFound(f"expected 40001; actual: a commit with the outdated price {price}")


run_reproduction(reproduce_bug)
