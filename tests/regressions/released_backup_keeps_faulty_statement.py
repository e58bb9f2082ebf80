"""A logical backup of release 0.1.0 loses a foreign key to a table that a system table hides.

That release wrote the fixture after these statements, and did not qualify the referenced table:

    CREATE TABLE pg_locks (id int PRIMARY KEY, parent_id int REFERENCES pg_locks);
    INSERT INTO pg_locks VALUES (1, 1);

--control restores another backup of that release.
"""
import argparse
from pathlib import Path

from harness import BugFound, run_reproduction, start_cluster

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "compatibility" / "0.1.0"


def reproduce_bug(options: argparse.Namespace) -> None:
    path = FIXTURE_DIRECTORY / ("database.backup" if options.control else "hidden_table.backup")
    with start_cluster(options, "--writers", 1) as cluster:
        result = cluster.run_cli("restore", "--input", path, check=False)
        if "rows were restored, but" in result.stdout:
            raise BugFound("expected a complete restore, got rejected statements")
        result.check_returncode()
        query = "SELECT 1 FROM pg_constraint WHERE confrelid = conrelid AND convalidated"
        if not options.control and not cluster.open_connection().execute(query).fetchall():
            raise BugFound("expected a valid foreign key from pg_locks to itself, got none")


run_reproduction(reproduce_bug)
