"""CLI11: after a type change of an indexed column, pg_dump writes an option that PostgreSQL
rejects.

The user never names shard_by_writer. --control creates the index after the type change.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    statements = ["CREATE INDEX ON scans (scanned_on)",
                  "ALTER TABLE scans ALTER scanned_on TYPE date USING scanned_on::date"]
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (scanned_on text)")
        for statement in reversed(statements) if options.control else statements:
            connection.execute(statement)
        command = ["/usr/lib/postgresql/15/bin/pg_dump", cluster.dsns[0]]
        dump = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    for line in dump.splitlines():
        if "shard_by_writer" in line:
            raise BugFound(f"expected an index that PostgreSQL accepts, got {line}")


run_reproduction(reproduce_bug)
