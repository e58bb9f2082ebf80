"""setval of an unrelated sequence gave 40001 to a waiting block's serial INSERT.

All sessions have quorate.on_conflict = wait. A block on a new connection updates a row, and then
inserts into a table with a serial key.

Trigger: between the two statements, another session moves an unrelated sequence forward with
setval. In the control it calls nextval.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 5
WAIT_OPTIONS = "-c quorate.on_conflict=wait"
SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, version int);
CREATE TABLE scans (id serial PRIMARY KEY, parcel_id int);
CREATE SEQUENCE invoice_numbers;
INSERT INTO parcels VALUES (1, 0)
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        billing = cluster.open_connection(1, options=WAIT_OPTIONS)
        billing.execute(SCHEMA)
        errors = []
        for _ in range(ROUND_COUNT):
            with cluster.open_connection(0, options=WAIT_OPTIONS) as scanner:
                try:
                    with scanner.transaction():
                        scanner.execute("UPDATE parcels SET version = version + 1 WHERE id = 1")
                        billing.execute(
                            "SELECT nextval('invoice_numbers')"
                            if options.control
                            else "SELECT setval('invoice_numbers', nextval('invoice_numbers') + 99)"
                        )
                        scanner.execute("INSERT INTO scans (parcel_id) VALUES (1)")
                except psycopg.errors.SerializationFailure as error:
                    errors.append(error.diag.message_primary)
        if errors:
            raise BugFound(
                f"expected no 40001, actual {len(errors)} in {ROUND_COUNT} blocks: {errors[0]}"
            )


run_reproduction(reproduce_bug)
