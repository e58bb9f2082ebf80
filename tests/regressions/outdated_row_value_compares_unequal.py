"""A row value that is older than an ALTER TABLE of its type equals no row of that type.

1. A migration collects rows in a variable of the type parcels[], adds a column, and deletes the
   rows that are not in the array. It deletes all rows.
2. Under READ COMMITTED, a parameter of the type parcels is bound, another session adds a column,
   and the portal is executed. The comparison is false.

PostgreSQL 15 finds the rows equal. An error is an acceptable result.

--control changes a default instead of adding a column.
"""
import argparse
import os
import socket
import struct

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """DROP TABLE IF EXISTS parcels, matches; CREATE TABLE matches (is_equal boolean);
            CREATE TABLE parcels (id int, weight int); INSERT INTO parcels VALUES (1, 20)"""
MIGRATION = """
DO $$ DECLARE kept parcels[] := ARRAY(SELECT parcels FROM parcels WHERE weight > 0);
BEGIN
  {};
  DELETE FROM parcels WHERE parcels <> ALL (kept);
END $$"""
INSERT = b"""INSERT INTO matches SELECT $1::parcels = parcel
             FROM jsonb_populate_record(NULL::parcels, '{"id": 1, "weight": 20}') parcel"""


def send_requests(connection: psycopg.Connection, *requests: tuple[bytes, bytes]) -> None:
    """Sends requests and a Sync, and discards the responses."""
    with socket.socket(fileno=os.dup(connection.fileno())) as stream:
        stream.settimeout(10)
        for kind, body in (*requests, (b"S", b"")):
            stream.sendall(kind + struct.pack("!i", len(body) + 4) + body)
        responses = b""
        while responses[-6:-1] != b"Z\0\0\0\5":
            responses += stream.recv(4096)


def reproduce_bug(options: argparse.Namespace) -> None:
    action = "ALTER weight SET DEFAULT 0" if options.control else "ADD note text"
    alteration = f"ALTER TABLE parcels {action}"
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        migration, client = cluster.open_connection(), cluster.open_connection()
        migration.execute(SCHEMA)
        try:
            migration.execute(MIGRATION.format(alteration))
        except psycopg.DatabaseError:
            pass
        if not migration.execute("TABLE parcels").fetchall():
            failures.append("the migration has deleted a row of its array")

        migration.execute(SCHEMA)
        client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        send_requests(client, (b"P", b"\0" + INSERT + b"\0\0\0"),
                      (b"B", b"portal\0\0" + struct.pack("!hhi", 0, 1, 6) + b"(1,20)\0\0"))
        migration.execute(alteration)
        send_requests(client, (b"E", b"portal\0\0\0\0\0"))
        try:
            client.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            pass
        if migration.execute("TABLE matches").fetchall() == [(False,)]:
            failures.append("the portal has stored false")
    if failures:
        raise BugFound(f"expected equal rows or an error, but {' and '.join(failures)}")


run_reproduction(reproduce_bug)
