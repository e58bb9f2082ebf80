"""A large DELETE of parent rows loses to FOR UPDATE of any other row of the table.

The two transactions share no table or index page, but both write a key marker page.
--control locks the row with FOR NO KEY UPDATE, which writes no marker.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 3


def reproduce_bug(options: argparse.Namespace) -> None:
    lock_clause = "FOR NO KEY UPDATE" if options.control else "FOR UPDATE"
    with start_cluster(options, "--writers", 2) as cluster:
        locker = cluster.open_connection(1)
        locker.execute(
            "CREATE TABLE shipments (id int PRIMARY KEY, note text);"
            "CREATE TABLE scans (shipment_id int PRIMARY KEY REFERENCES shipments);"
            "INSERT INTO shipments SELECT n, repeat('x', 100) FROM generate_series(1, 150000) n")
        time.sleep(2)
        errors = []
        for _ in range(ATTEMPT_COUNT):
            with cluster.open_connection(0) as deleter:
                deleter.execute("BEGIN; DELETE FROM shipments WHERE id <= 100000")
                locker.execute(f"SELECT FROM shipments WHERE id = 149000 {lock_clause}")
                try:
                    deleter.execute("COMMIT")
                    return
                except psycopg.errors.SerializationFailure as error:
                    errors.append(error.diag.message_primary)
        raise BugFound(f"expected the DELETE of ids 1 to 100000 to commit, got {errors}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
