"""FEED1, FEED3: a publication that takes a dropped one's name stops its slot, or loses changes.

A lagging consumer follows "billing_v2". The obsolete "billing" is dropped, and "billing_v2" takes
its name. The earlier changes are then sent as if the consumer had named both publications.
1. The dropped one had a column list. Every read of the slot fails with 0A000.
2. The dropped one had publish_via_partition_root and a row filter. That filter decides, so a
   committed row is skipped and confirmed.
--control renames the publication to a name that was never used.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

DROPPED_DEFINITIONS = {
    "column list": "charges_1 (id)",
    "root filter": "charges WHERE (region = 1) WITH (publish_via_partition_root)",
}


def read_events(connection: psycopg.Connection, definition: str, new_name: str) -> str:
    for statement in [
        "CREATE TABLE charges (id int PRIMARY KEY, region int) PARTITION BY RANGE (id)",
        "CREATE TABLE charges_1 PARTITION OF charges DEFAULT",
        f"CREATE PUBLICATION billing FOR TABLE {definition}",
        "CREATE PUBLICATION billing_v2 FOR TABLE charges",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        "INSERT INTO charges VALUES (1, 1), (2, 2)",
        "DROP PUBLICATION billing",
        f"ALTER PUBLICATION billing_v2 RENAME TO {new_name}",
    ]:
        connection.execute(statement)
    events = ""
    for _ in range(2):
        try:
            rows = connection.execute(
                "SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL,"
                f" 'proto_version', '1', 'publication_names', '{new_name}')"
            ).fetchall()
            events += "".join(chr(data[0]) for (data,) in rows if data[0] in b"IUD")
        except psycopg.errors.FeatureNotSupported:
            events += "<0A000>"
    connection.execute("SELECT pg_drop_replication_slot('s')")
    connection.execute(f"DROP PUBLICATION {new_name}; DROP TABLE charges")
    return events


def reproduce_bug(options: argparse.Namespace) -> None:
    new_name = "unused" if options.control else "billing"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        events = {
            name: read_events(connection, definition, new_name)
            for name, definition in DROPPED_DEFINITIONS.items()
        }
    if set(events.values()) != {"II"}:
        raise BugFound(f"expected the events II from two reads, actual {events}")


run_reproduction(reproduce_bug)
