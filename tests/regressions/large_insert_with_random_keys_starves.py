"""A transaction block that inserts over 16 MiB with random keys lost in every retry.

Such a block conflicts by page. Its retry reserved the leaves of the failed attempt, but generated
other keys, and so wrote other leaves. During each attempt, other clients insert one small row
each. --control uses a bigserial key.

Depends on timing.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 5
CLIENT_COUNT = 40
INSERT_INVOICES = """
    INSERT INTO invoices (document) SELECT repeat('x', %s) FROM generate_series(1, %s)"""


def check_retries(
    options: argparse.Namespace, initial_rows: tuple[int, int], block_rows: tuple[int, int]
) -> None:
    """initial_rows and block_rows are the bytes of a row and the row count."""
    key = "bigserial" if options.control else "uuid DEFAULT gen_random_uuid()"
    with start_cluster(options, "--writers", 1) as cluster:
        pool = ThreadPoolExecutor(CLIENT_COUNT)
        billing = cluster.open_connection()
        billing.execute(f"CREATE TABLE invoices (id {key} PRIMARY KEY, document text)")
        billing.execute(INSERT_INVOICES, initial_rows)
        clients = [cluster.open_connection() for _ in range(CLIENT_COUNT)]
        for _ in range(ATTEMPT_COUNT):
            try:
                with billing.transaction():
                    billing.execute(INSERT_INVOICES, block_rows)
                    inserts = [
                        pool.submit(client.execute, INSERT_INVOICES, (5, 1)) for client in clients
                    ]
                    # An insert into a reserved leaf waits for the COMMIT.
                    wait(inserts, timeout=0.1)
                return
            except psycopg.errors.SerializationFailure:
                pass
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


def reproduce_bug(options: argparse.Namespace) -> None:
    check_retries(options, initial_rows=(200, 50_000), block_rows=(50_000, 400))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
