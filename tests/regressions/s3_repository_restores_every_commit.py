"""BAK1: a repository on an S3 server restores every commit, through an archiver's failover.

The first archiver is paused until the second has taken its lock, and then continues. The server
stalls once. The repository is pruned, and restored to a time before a DELETE.
"""
import argparse
import contextlib
import os
import signal
import subprocess
import time
from typing import Any

from harness import BugFound, run_reproduction, start_cluster
from support.repository import restore_cluster, start_archiver
from support.s3_server import create_objects, start_s3_server

# Their page file exceeds the 1 MiB above which libcurl waits for `100 Continue`.
ROWS_PER_INSERT = 30_000
SUMMARY_QUERY = "SELECT count(*), md5(string_agg(label, '' ORDER BY id)) FROM parcels"


def expect_output(
    options: argparse.Namespace, arguments: list[Any], exit_code: int, text: str, **variables: str
) -> None:
    result = subprocess.run([options.quorate, *map(str, arguments)], env=os.environ | variables,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != exit_code or text not in result.stdout:
        raise BugFound(f"expected exit code {exit_code} and {text!r}, got {result}")


def check_refusals(options: argparse.Namespace, bucket_url: str) -> None:
    status = ["repository", "status", "--repository"]
    expect_output(options, [*status, bucket_url], 1, "is not a repository")
    expect_output(options, [*status, bucket_url + "-absent"], 1, "NoSuchBucket")
    expect_output(options, [*status, bucket_url + "/a?b"], 1, "expected a repository URL")
    expect_output(options, [*status, bucket_url], 1, "HTTP status 403",
                  QUORATE_S3_SECRET_ACCESS_KEY="wrong")
    expect_output(options, [*status, bucket_url], 1, "requires the environment variables",
                  QUORATE_S3_SECRET_ACCESS_KEY="")


def reproduce_bug(options: argparse.Namespace) -> None:
    with contextlib.ExitStack() as cleanup:
        bucket_url, server = cleanup.enter_context(start_s3_server(options))
        check_refusals(options, bucket_url)
        source = cleanup.enter_context(start_cluster(options, "--writers", 1, "--segments", 1))
        url = f"{bucket_url}/site-1/quorate"
        location = ["--repository", url]
        connection = source.open_connection()
        connection.execute("CREATE TABLE parcels (id serial PRIMARY KEY, label text)")

        def insert_and_back_up(*arguments: str) -> str:
            connection.execute("INSERT INTO parcels (label) SELECT md5(random()::text) "
                               f"FROM generate_series(1, {ROWS_PER_INSERT})")
            return source.run_cli("backup", *location, *arguments).stdout

        def add_archiver() -> subprocess.Popen[bytes]:
            archiver = start_archiver(source, url)
            cleanup.callback(archiver.kill)
            return archiver

        # The first backup empties these files of an interrupted one.
        create_objects(f"{url}/backups/000001/pages-", 2, "stale")
        first_archiver = add_archiver()
        insert_and_back_up()
        second_archiver = add_archiver()
        first_archiver.send_signal(signal.SIGSTOP)
        insert_and_back_up("--full")
        first_archiver.send_signal(signal.SIGCONT)
        if "starting incremental backup 3" not in (output := insert_and_back_up()):
            raise BugFound(f"expected an incremental backup, got {output}")

        server.send_signal(signal.SIGSTOP)
        connection.execute("UPDATE parcels SET label = 'archived' WHERE id % 100 = 0")
        expected = connection.execute(SUMMARY_QUERY).fetchone()
        (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        time.sleep(1.5)
        server.send_signal(signal.SIGCONT)
        connection.execute("DELETE FROM parcels WHERE id < 100")
        for archiver in (first_archiver, second_archiver):
            archiver.terminate()
        insert_and_back_up()

        expect_output(options, ["repository", "prune", *location, "--keep-since", restore_time], 0,
                      "removed 1 backups")
        # The page file follows these, in the second reply of a listing.
        create_objects(f"{url}/backups/000002/other-", 1000)
        expect_output(options, ["restore", "--verify-only", *location], 0, "2 to 4 are intact")
        with restore_cluster(options, *location, "--to-time", restore_time) as (target, _):
            if (actual := target.open_connection().execute(SUMMARY_QUERY).fetchone()) != expected:
                raise BugFound(f"expected {expected} at {restore_time}, got {actual}")


run_reproduction(reproduce_bug)
