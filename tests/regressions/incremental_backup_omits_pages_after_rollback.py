"""BAK1, BAK6, BAK9 (known bug 7): after a rollback of all disks, a new incremental backup omits
changed pages.

The pages that the new history wrote at log indexes below the previous backup count as unchanged.
The backup is "complete and verified", and its restore lacks commits that were acknowledged before
it began. A fix may refuse the repository. --control omits the rollback.
"""
import argparse
import shutil

from harness import BugFound, Cluster, run_reproduction, start_cluster
from support.repository import restore_cluster

INVOICE_COUNT = 20
COUNT_QUERY = (
    "SELECT (SELECT count(*) FROM scans), (SELECT count(*) FROM invoices), (SELECT count(*) FROM"
    " routes)"
)


def insert_rows(cluster: Cluster, table: str, row_count: int) -> None:
    with cluster.open_connection() as connection:
        for row_id in range(row_count):
            connection.execute(f"INSERT INTO {table} VALUES ({row_id})")


def reproduce_bug(options: argparse.Namespace) -> None:
    repository, disk_copy = (
        options.scratch_directory / "repository",
        options.scratch_directory / "disk_copy",
    )
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as source:
        for table in ("scans", "invoices", "routes"):
            source.open_connection().execute(f"CREATE TABLE {table} (id integer PRIMARY KEY)")
        source.run_cli("cluster", "stop")
        shutil.copytree(source.data_directory, disk_copy)
        source.start_nodes()
        insert_rows(source, "scans", 2 * INVOICE_COUNT)
        source.run_cli("backup", "--repository", repository)
        source.run_cli("cluster", "stop")
        if not options.control:
            shutil.rmtree(source.data_directory)
            disk_copy.rename(source.data_directory)
        source.start_nodes()
        insert_rows(source, "invoices", INVOICE_COUNT)
        insert_rows(source, "routes", 5 * INVOICE_COUNT)
        expected_counts = source.open_connection().execute(COUNT_QUERY).fetchone()
        backup = source.run_cli("backup", "--repository", repository, check=False)
        print(backup.stdout, end="")
        if backup.returncode:
            if options.control:
                raise RuntimeError("the backup failed without a rollback")
            return

    with restore_cluster(options, "--repository", repository, check=False) as (target, result):
        if result.returncode:
            raise BugFound(
                f"expected the verified backup to restore, got: {result.stdout.splitlines()[-1]}"
            )
        actual_counts = target.open_connection().execute(COUNT_QUERY).fetchone()
    if actual_counts != expected_counts:
        raise BugFound(
            f"the backup and the restore exit with 0; expected the row counts {expected_counts} of "
            f"(scans, invoices, routes), got {actual_counts}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
