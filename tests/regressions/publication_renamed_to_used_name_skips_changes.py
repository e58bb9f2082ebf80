"""FEED1: a publication that is renamed to the name of a dropped one loses its earlier changes.

A consumer follows "billing_v2", which publishes everything. The obsolete "billing", which published
only the insertions of one region, is dropped, and "billing_v2" takes its name. Under the new name,
the lagging consumer gets the earlier changes through the filter of the dropped publication, and
confirms the rest. --control renames the publication to a name that was never used.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    new_name = "unused" if options.control else "billing"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        for statement in [
            "CREATE TABLE charges (id int PRIMARY KEY, region int)",
            "CREATE PUBLICATION billing FOR TABLE charges WHERE (region = 1)"
            " WITH (publish = 'insert')",
            "CREATE PUBLICATION billing_v2 FOR TABLE charges",
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
            "INSERT INTO charges VALUES (1, 1), (2, 2)",
            "UPDATE charges SET region = 3 WHERE id = 1",
            "DELETE FROM charges WHERE id = 1",
            "DROP PUBLICATION billing",
            f"ALTER PUBLICATION billing_v2 RENAME TO {new_name}",
        ]:
            connection.execute(statement)
        rows = connection.execute(
            "SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL,"
            f" 'proto_version', '1', 'publication_names', '{new_name}')").fetchall()
        events = "".join(chr(data[0]) for (data,) in rows if data[0] in b"IUD")
        lag_bytes, = connection.execute(
            "SELECT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots"
        ).fetchall()[0]
        if events != "IIUD":
            raise BugFound(f"expected the events IIUD, got {events!r} and a lag of {lag_bytes}")


run_reproduction(reproduce_bug)
