"""A lone COPY of 40 MB into a busy table blocks short writes during its whole re-execution.

The table has a random uuid key. --control sends the short inserts to another table.

Depends on timing.
"""
import argparse
import random
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 600_000
PARENT_COUNT = 50_000
MAX_WAIT_SECONDS = 5


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, scan_count int)")
        connection.execute(
            f"INSERT INTO shipments SELECT g, 0 FROM generate_series(0, {PARENT_COUNT}) g"
        )
        for table in ("scans", "other_scans"):
            connection.execute(
                f"CREATE TABLE {table} (id uuid PRIMARY KEY DEFAULT gen_random_uuid(),"
                " shipment_id int REFERENCES shipments, note text,"
                " scanned timestamptz DEFAULT now());"
                f" CREATE INDEX ON {table} (shipment_id); CREATE INDEX ON {table} (scanned)"
            )
        connection.execute(
            f"INSERT INTO scans (shipment_id, note) SELECT g % {PARENT_COUNT}, 'old'"
            " FROM generate_series(1, 300000) g"
        )
        target = "other_scans" if options.control else "scans"
        wait_seconds: list[float] = []
        is_finished = threading.Event()

        def insert_rows(writer_index: int) -> None:
            client = cluster.open_connection(writer_index)
            while not is_finished.wait(0.005):
                start_time = time.monotonic()
                client.execute(
                    f"INSERT INTO {target} (shipment_id, note) VALUES (%s, 'short')",
                    (random.randrange(PARENT_COUNT),),
                )
                wait_seconds.append(time.monotonic() - start_time)

        threads = [threading.Thread(target=insert_rows, args=(index % 2,)) for index in range(4)]
        for thread in threads:
            thread.start()
        data = "".join(f"{index % PARENT_COUNT}\t{'c' * 60}\n" for index in range(ROW_COUNT))
        connection.execute("SET statement_timeout = '30s'")
        start_time = time.monotonic()
        outcome = "committed"
        try:
            with connection.cursor().copy("COPY scans (shipment_id, note) FROM STDIN") as copy:
                copy.write(data)
        except psycopg.Error as error:
            outcome = f"failed with {error.sqlstate}"
        summary = f"COPY {outcome} after {time.monotonic() - start_time:.1f} s"
        is_finished.set()
        for thread in threads:
            thread.join()
        longest_waits = [round(wait, 1) for wait in sorted(wait_seconds, reverse=True)[:12]]
        summary += f"; the longest one-row INSERTs took {longest_waits} s"
        if longest_waits[0] > MAX_WAIT_SECONDS:
            raise BugFound(f"expected waits under {MAX_WAIT_SECONDS} s, but {summary}")


run_reproduction(reproduce_bug)
