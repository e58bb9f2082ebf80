"""FEED6: a slot that lags 64 MiB must become invalid in about 2 s while a disk is below its
reserve.

An abandoned slot retains 80 MB. The cluster restarts with a disk_reserve_mb above the free space,
and only an unpublished table is written. No writer maintains the feed, so the slot stays valid and
its data is not freed.

With --control, a published table is written after the restart.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = 10


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE invoices (document text); CREATE TABLE scans (note text);"
            "CREATE PUBLICATION p FOR TABLE invoices"
        )
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        connection.execute(
            "INSERT INTO invoices SELECT repeat('x', 5000) FROM generate_series(1, 16000)"
        )
        connection.execute("SELECT pg_current_wal_lsn()")

        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        cluster_file.write_text(
            cluster_file.read_text().replace("disk_reserve_mb = 256", "disk_reserve_mb = 16000000")
        )
        cluster.start_nodes()
        connection = cluster.open_connection()
        connection.execute(f"INSERT INTO {'invoices' if options.control else 'scans'} VALUES ('')")

        def get_wal_status() -> str:
            return connection.execute("SELECT wal_status FROM pg_replication_slots").fetchall()[0][
                0
            ]

        if not wait_until(lambda: get_wal_status() == "lost", TIMEOUT_SECONDS):
            raise BugFound(
                f"expected wal_status lost within {TIMEOUT_SECONDS} s, got {get_wal_status()}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
