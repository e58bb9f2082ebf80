"""SCH7, docs/schema.md (Foreign keys): VALIDATE CONSTRAINT does not end the conflicts of child
inserts.

The writer is killed just after ADD FOREIGN KEY of a partitioned table has committed. The manual
says that inserts under one parent conflict until VALIDATE CONSTRAINT is run. --control does not
kill it.
Depends on timing.
"""
import argparse
import contextlib
import os
import signal
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

PARTITION_COUNT = 200


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3) as cluster:
        migration, first, second = (cluster.open_connection(index) for index in range(3))
        first.execute("""CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
            CREATE TABLE scans (day int, depot int) PARTITION BY LIST (day);""" + ";".join(
            f"CREATE TABLE scans_{day} PARTITION OF scans FOR VALUES IN ({day})"
            for day in range(1, PARTITION_COUNT + 1)))
        process_id = cluster.get_nodes()["writer-1"]["pid"]

        def add_foreign_key() -> None:
            with contextlib.suppress(psycopg.OperationalError):
                migration.execute(
                    "ALTER TABLE scans ADD CONSTRAINT depot_key"
                    " FOREIGN KEY (depot) REFERENCES depots")

        thread = threading.Thread(target=add_foreign_key, daemon=True)
        thread.start()
        query = "SELECT FROM pg_constraint WHERE conname = 'depot_key'"
        if not wait_until(lambda: first.execute(query).fetchall(), 40):
            raise RuntimeError("ADD FOREIGN KEY did not commit within 40 s")
        if not options.control:
            os.kill(process_id, signal.SIGKILL)
        thread.join(40)
        first.execute("ALTER TABLE scans VALIDATE CONSTRAINT depot_key")
        failure_count = 0
        for _ in range(5):
            try:
                with first.transaction(), second.transaction():
                    first.execute("INSERT INTO scans VALUES (%s, 1)", (PARTITION_COUNT,))
                    second.execute("INSERT INTO scans VALUES (%s, 1)", (PARTITION_COUNT - 1,))
            except psycopg.errors.SerializationFailure:
                failure_count += 1
    if failure_count:
        raise BugFound(
            f"pairs of inserts under one parent with 40001: expected 0, got {failure_count} of 5")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
