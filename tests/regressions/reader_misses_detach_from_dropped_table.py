"""TXN9, TXN20: a reader commits across the detachment of its partition if the parent is dropped.

A READ COMMITTED transaction sums a partition twice and stores both sums. In between, one
transaction detaches the partition, drops its partitioned table and resets its amounts. PostgreSQL
15 makes the DETACH wait, so the sums are equal; here the reader must get 40001. --control keeps
the partitioned table.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

QUERY = "SELECT sum(amount) FROM charges_2026"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reader, operator = cluster.open_connection(0), cluster.open_connection(1)
        operator.execute("""
            CREATE TABLE reports (first_total int, second_total int);
            CREATE TABLE charges (year int, amount int) PARTITION BY LIST (year);
            CREATE TABLE charges_2026 PARTITION OF charges FOR VALUES IN (2026);
            INSERT INTO charges VALUES (2026, 100)""")
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        (first_total,) = reader.execute(QUERY).fetchone()
        operator.execute(f"""
            ALTER TABLE charges DETACH PARTITION charges_2026;
            {"" if options.control else "DROP TABLE charges;"}
            UPDATE charges_2026 SET amount = 0""")
        try:
            (second_total,) = reader.execute(QUERY).fetchone()
            reader.execute("INSERT INTO reports VALUES (%s, %s)", (first_total, second_total))
            reader.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
    if first_total != second_total:
        raise BugFound(
            f"expected 40001 or equal totals, actual a commit of {(first_total, second_total)}")


run_reproduction(reproduce_bug)
