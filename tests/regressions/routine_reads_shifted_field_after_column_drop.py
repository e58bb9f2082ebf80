"""READ COMMITTED: a VOLATILE function reads the wrong field after a concurrent DROP COLUMN.

A block scans a table, builds a row of the type parcels from each payload, and passes it to a
function that looks up the rate of its destination. The function finds the rate of its origin
instead, and the block stores that and commits. PostgreSQL stores the rate of the destination.

Trigger: while the statement runs, another session drops the unused first column of parcels. In the
control it drops the unused last column.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (legacy_id int, origin int, destination int, legacy_flags int);
CREATE TABLE rates (depot int PRIMARY KEY, cents int);
CREATE TABLE requests (id int PRIMARY KEY, payload text);
CREATE TABLE charges (request_id int PRIMARY KEY, cents int);
INSERT INTO rates VALUES (1, 100), (2, 900);
INSERT INTO requests VALUES (1, '(0,1,2,0)');
CREATE FUNCTION get_rate(parcel parcels) RETURNS int LANGUAGE sql AS
  'SELECT cents FROM rates WHERE depot = (parcel).destination'
"""
# pg_sleep stands for the earlier rows of a long scan.
QUERY = """
SELECT pg_sleep(1), id, get_rate(payload::parcels) FROM requests
"""


def store_charge(connection: psycopg.Connection) -> None:
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    [(_, request_id, cents)] = connection.execute(QUERY).fetchall()
    connection.execute("INSERT INTO charges VALUES (%s, %s)", [request_id, cents])
    connection.execute("COMMIT")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        billing, migration = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(SCHEMA)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(store_charge, billing)
            time.sleep(0.3)
            column = "legacy_flags" if options.control else "legacy_id"
            migration.execute(f"ALTER TABLE parcels DROP COLUMN {column}")
            try:
                future.result(timeout=20)
            except psycopg.errors.SerializationFailure:
                return
        charges = billing.execute("TABLE charges").fetchall()
        if charges != [(1, 900)]:
            raise BugFound(f"expected the committed charges [(1, 900)] or 40001, actual {charges}")


run_reproduction(reproduce_bug)
