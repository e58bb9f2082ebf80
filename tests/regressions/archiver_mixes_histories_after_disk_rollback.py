"""BAK1, BAK9 (known bug 7): after a rollback of all disks, the archiver appends the new history to
the old one.

The restore then succeeds with a state that the cluster never had. A fix may make the archiver
    refuse the
repository. --control omits the rollback.
"""
import argparse
import shutil
import time

import psycopg

from harness import BugFound, Cluster, run_reproduction, start_cluster
from support.repository import restore_cluster, start_archiver

BALANCE_QUERY = "SELECT array_agg(balance ORDER BY id) FROM accounts"


def run_transfers(cluster: Cluster, recipient_id: int, transfer_count: int) -> list[int]:
    with cluster.open_connection() as connection:
        for _ in range(transfer_count):
            connection.execute(
                "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END "
                f"WHERE id IN (1, {recipient_id})"
            )
        return connection.execute(BALANCE_QUERY).fetchone()[0]


def reproduce_bug(options: argparse.Namespace) -> None:
    repository, disk_copy = (
        options.scratch_directory / "repository",
        options.scratch_directory / "disk_copy",
    )
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);"
            "INSERT INTO accounts VALUES (1, 200), (2, 0), (3, 0)"
        )
        source.run_cli("backup", "--repository", repository)
        source.run_cli("cluster", "stop")
        shutil.copytree(source.data_directory, disk_copy)

        def archive_logs() -> int:
            archiver = start_archiver(source, repository)
            try:
                time.sleep(3)
            finally:
                archiver.terminate()
            return archiver.wait()

        source.start_nodes()
        first_balances = run_transfers(source, recipient_id=2, transfer_count=20)
        archive_logs()
        source.run_cli("cluster", "stop")
        if not options.control:
            shutil.rmtree(source.data_directory)
            disk_copy.rename(source.data_directory)
        source.start_nodes()
        second_balances = run_transfers(source, recipient_id=3, transfer_count=100)
        archiver_exit_code = archive_logs()

    with restore_cluster(options, "--repository", repository, check=False) as (target, result):
        if result.returncode:
            raise BugFound(
                f"the archiver exited with {archiver_exit_code}; expected a restorable repository,"
                f" got: {result.stdout.splitlines()[-1]}"
            )
        try:
            actual_balances = target.open_connection().execute(BALANCE_QUERY).fetchone()[0]
        except psycopg.errors.DataCorrupted as error:
            raise BugFound(f"expected a readable table, got {error}") from error
    expected_balances = first_balances if archiver_exit_code else second_balances
    if actual_balances not in (first_balances, second_balances):
        raise BugFound(
            f"the archiver exited with {archiver_exit_code} and the restore with 0; expected the"
            f" balances {expected_balances} (sum 200), got {actual_balances} (sum"
            f" {sum(actual_balances)})"
        )


run_reproduction(reproduce_bug)
