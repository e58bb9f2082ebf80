"""A logical backup of commit 9e4685c restores its rows, but not a default that is out of range.

That release stored the default rounded to 294277-01-01, and failed each insert that used it:

    CREATE TABLE d (id int PRIMARY KEY, t timestamp(0) DEFAULT '294276-12-31 23:59:59.9');
    INSERT INTO d VALUES (1, '2020-01-01');

--control restores another backup of that release.
"""
import argparse

from harness import BugFound, run_reproduction
from support.fixtures import FIXTURE_DIRECTORY
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    name = "database.backup" if options.control else "invalid_default.backup"
    path = FIXTURE_DIRECTORY / "9e4685c" / name
    with restore_cluster(options, "--input", path, check=False) as (target, result):
        if "failed with 22008" in result.stdout:
            raise BugFound("expected a complete restore, got a rejected SET DEFAULT")
        result.check_returncode()
        if not options.control:
            connection = target.open_connection()
            connection.execute("INSERT INTO d VALUES (2, '2020-01-02')")
            connection.execute("ALTER TABLE d ALTER t DROP DEFAULT; INSERT INTO d VALUES (3)")


run_reproduction(reproduce_bug)
