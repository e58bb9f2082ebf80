"""FEED1: a publication that takes a dropped one's name sends updates and deletions without a key.

"amounts" publishes only inserts, and its column list omits the primary key. It takes the name of
the dropped "billing", which published everything. A lagging consumer then gets the events of the
dropped publication with the columns of the renamed one, so no row can be identified. Either
publication alone would give a valid stream.

--control renames the publication to a name that was never used.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    new_name = "unused" if options.control else "billing"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        for statement in [
            "CREATE TABLE charges (id int PRIMARY KEY, amount int)",
            "CREATE PUBLICATION billing FOR TABLE charges",
            "CREATE PUBLICATION amounts FOR TABLE charges (amount) WITH (publish = 'insert')",
            "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
            "INSERT INTO charges VALUES (1, 10), (2, 20)",
            "UPDATE charges SET amount = 11 WHERE id = 1",
            "DELETE FROM charges WHERE id = 2",
            "DROP PUBLICATION billing",
            f"ALTER PUBLICATION amounts RENAME TO {new_name}",
        ]:
            connection.execute(statement)
        messages = [bytes(data) for (data,) in connection.execute(
            "SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL,"
            f" 'proto_version', '1', 'publication_names', '{new_name}')")]
    has_key = any(data[:1] == b"R" and b"\x01id\x00" in data for data in messages)
    changes = [data[:1] + data[5:] for data in messages if data[:1] in b"UD"]
    if changes and not has_key:
        raise BugFound(f"expected only inserts, or the key column; actual {changes} without it")


run_reproduction(reproduce_bug)
