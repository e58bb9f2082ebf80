"""The only client of a cluster gets 40001, because background merges abort its large transaction.

The client deletes all 100,000 rows of a table and commits. It then loads new rows with one COPY
of 100 MB that takes 15 s. The leaves that the DELETE emptied are merged 10 s after it, ahead of
the COPY's position, and the COPY conflicts with those merges when it ends.

Expected: the COPY commits, because no other transaction exists.
--control waits 15 s between the DELETE and the COPY, so that the merges have finished.
"""
import argparse
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 100_000
ROWS_PER_MESSAGE = 1000
COPY_SECONDS = 15


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 512) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE tariffs (id int PRIMARY KEY, payload text)")
        connection.execute(
            "INSERT INTO tariffs SELECT id, repeat('x', 1000) FROM generate_series(1,"
            f" {ROW_COUNT}) id"
        )
        time.sleep(2)
        connection.execute("DELETE FROM tariffs")
        if options.control:
            time.sleep(15)
        try:
            with connection.cursor().copy("COPY tariffs FROM STDIN") as copy:
                for first_id in range(1, ROW_COUNT, ROWS_PER_MESSAGE):
                    row_ids = range(first_id, first_id + ROWS_PER_MESSAGE)
                    copy.write("".join(f"{row_id}\t{'y' * 1000}\n" for row_id in row_ids[::2]))
                    copy.write(
                        "".join(f"{ROW_COUNT + row_id}\t{'y' * 1000}\n" for row_id in row_ids[::2])
                    )
                    time.sleep(COPY_SECONDS * ROWS_PER_MESSAGE / ROW_COUNT)
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(
                f"expected COPY {ROW_COUNT}; the only client got 40001 {error.diag.message_primary}"
            )
        row_count = connection.execute("SELECT count(*) FROM tariffs").fetchone()[0]
        if row_count != ROW_COUNT:
            raise BugFound(f"expected {ROW_COUNT} rows, found {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
