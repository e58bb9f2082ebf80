"""With unreleased savepoints, new pages count against the 96 MiB limit on existing pages.

One transaction inserts 120 MB into an empty table, in 3,000 batches of 100 rows. Each batch runs
after a SAVEPOINT that is never released.

Expected: COMMIT succeeds, because the transaction changes one existing page.
--control omits the savepoints.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster

BATCH_COUNT = 3000
BATCH_ROW_COUNT = 100


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY, address text)")
        connection.execute("BEGIN")
        for first_id in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
            insert = (
                "INSERT INTO parcels SELECT id, repeat('x', 400) "
                f"FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id"
            )
            connection.execute(
                insert if options.control else f"SAVEPOINT batch; {insert}"
            )
        try:
            connection.execute("COMMIT")
        except psycopg.errors.ProgramLimitExceeded as error:
            raise BugFound(
                f"expected a load into an empty table to commit; actual: 54000 {error}"
            ) from error


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
