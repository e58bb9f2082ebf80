"""The creation of the first test_decoding slot replaced a REPEATABLE READ snapshot.

An earlier query of the block had taken that snapshot, and read no table. --control uses pgoutput.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    plugin_name = "pgoutput" if options.control else "test_decoding"
    with start_cluster(options, "--writers", 1) as cluster:
        reader, inserter = cluster.open_connection(), cluster.open_connection()
        inserter.execute("CREATE TABLE charges (id int)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT 1")
        inserter.execute("INSERT INTO charges VALUES (1)")
        reader.execute("SELECT pg_create_logical_replication_slot('s', %s)", [plugin_name])
        rows = reader.execute("TABLE charges").fetchall()
        reader.execute("COMMIT")
    if rows:
        raise BugFound(f"expected no row, got {rows}")


run_reproduction(reproduce_bug)
