"""A restore does not notice that commit 9e4685c has archived two histories of equal shape.

In the fixture, account 1 had a balance of 200 and paid 1 to account 2 in 20 commits. Every disk
then went back to a copy from before them, and account 1 paid 1 to account 3 in 100 commits.
--control restores to the time of the backup, which precedes both histories.
"""
import argparse
import re
import subprocess

from harness import BugFound, run_reproduction
from support.fixtures import extract_fixture
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    extract_fixture("9e4685c/mixed_repository.tar.xz", options.scratch_directory)
    arguments = ["--repository", options.scratch_directory / "repository"]
    if options.control:
        command = [options.quorate, "repository", "status", *arguments]
        status = subprocess.run(command, capture_output=True, text=True).stdout
        arguments += ["--to-time", re.findall(r"(\S+) \.\. ", status)[0]]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        if "mixes two histories" in result.stdout:
            return
        (total,) = target.open_connection().execute("SELECT sum(balance) FROM accounts").fetchone()
    if total != 200:
        raise BugFound(f"expected a refusal or the total 200, got {total}")


run_reproduction(reproduce_bug)
