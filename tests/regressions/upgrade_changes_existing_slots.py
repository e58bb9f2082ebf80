"""OPS15: after the upgrade, a test_decoding slot of 0.4.0 also showed unpublished tables.

A consumer that copies the slot's changes into such a table then consumed its own rows. The fixture
is a cluster of that release after:

    CREATE TABLE charges (id int); CREATE TABLE copies (data text);
    CREATE PUBLICATION p FOR TABLE charges;
    SELECT pg_create_logical_replication_slot('s', 'test_decoding');

--control filters the output.
"""
import argparse

from harness import BugFound, run_reproduction
from support.fixtures import extract_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    prefix = "table public.charges:" if options.control else "table "
    with extract_cluster(options, "ac15da91/slot_cluster.tar.xz") as cluster:
        cluster.start_nodes()
        connection = cluster.open_connection()
        connection.execute("INSERT INTO charges VALUES (1)")
        connection.execute("SELECT pg_logical_slot_peek_changes('s', NULL, NULL)")
        for _ in range(3):
            connection.execute(
                "INSERT INTO copies SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL) "
                f"WHERE starts_with(data, '{prefix}')")
        (row_count,) = connection.execute("SELECT count(*) FROM copies").fetchone()
    if row_count != 1:
        raise BugFound(f"expected 1 copied change, got {row_count}")


run_reproduction(reproduce_bug)
