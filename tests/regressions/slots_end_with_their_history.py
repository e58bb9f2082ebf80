"""A replication slot must never continue after a restore, a forced restart, too much lag, or
lag on a full disk.

Publications and replica identities survive each, and a new slot works.
"""
import argparse
import re

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.repository import restore_cluster

CREATE_SLOT = "SELECT pg_create_logical_replication_slot(%s, 'test_decoding')"
GET_CHANGES = "SELECT data FROM pg_logical_slot_get_changes(%s, NULL, NULL, 'include-xids', '0')"


def check_slots(cluster: Cluster, old_name: str, new_name: str, expected_sqlstate: str) -> None:
    connection = cluster.open_connection()
    try:
        changes = connection.execute(GET_CHANGES, [old_name]).fetchall()
        raise BugFound(f"expected slot {old_name} to fail, got {len(changes)} changes")
    except psycopg.Error as error:
        if error.sqlstate != expected_sqlstate:
            raise BugFound(f"expected {expected_sqlstate} for slot {old_name}, got {error!r}")
    connection.execute(CREATE_SLOT, [new_name])
    connection.execute("DELETE FROM scans WHERE label = 'a'; INSERT INTO scans VALUES ('a')")
    changes = [line for line, in connection.execute(GET_CHANGES, [new_name])]
    if changes != ["BEGIN", "table public.scans: DELETE: label[text]:'a'",
                   "table public.scans: INSERT: label[text]:'a'", "COMMIT"]:
        raise BugFound(f"expected a deletion and an insertion from slot {new_name}, got {changes}")


def is_writer_ready(cluster: Cluster) -> bool:
    try:
        cluster.open_connection().close()
    except psycopg.OperationalError:
        return False
    return True


def restart_with_limits(cluster: Cluster, max_slot_lag_mb: int, disk_reserve_mb: int) -> None:
    cluster.run_cli("cluster", "stop")
    path = cluster.data_directory / "cluster.toml"
    path.write_text(f"max_slot_lag_mb = {max_slot_lag_mb}\ndisk_reserve_mb = {disk_reserve_mb}\n" +
                    re.sub("(max_slot_lag|disk_reserve)_mb.*", "", path.read_text()))
    cluster.start_nodes()
    wait_until(lambda: is_writer_ready(cluster), 30)


def check_invalidation(cluster: Cluster, change_mb: int, expected_slot_count: int) -> None:
    """Also checks that the feed then discards the changes."""
    def has_expected_metrics() -> bool:
        metrics = cluster.get_nodes()["writer-1"]["metrics"]
        return bool(metrics["invalid_replication_slots"] == expected_slot_count and
                    metrics["feed_bytes"] == 0)

    with cluster.open_connection() as connection:
        for _ in range(change_mb):
            connection.execute("INSERT INTO scans VALUES (repeat('x', 1 << 20))")
    wait_until(has_expected_metrics, 30)


def reproduce_bug(options: argparse.Namespace) -> None:
    repository, dump = (options.scratch_directory / name for name in ("repository", "dump"))
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (label text);"
                           "ALTER TABLE scans REPLICA IDENTITY FULL;"
                           "CREATE PUBLICATION p FOR TABLE scans WHERE (label > '');"
                           "CREATE PUBLICATION q FOR TABLE scans (label) WITH (publish = '')")
        connection.execute(CREATE_SLOT, ["first"])
        connection.execute("INSERT INTO scans VALUES ('a')")
        cluster.run_cli("backup", "--repository", repository)
        cluster.run_cli("backup", "--output", dump)
        with restore_cluster(options, "--repository", repository) as (restored, _):
            check_slots(restored, "first", "second", "55000")
        with restore_cluster(options, "--input", dump) as (restored, _):
            check_slots(restored, "first", "second", "42704")

        cluster.run_cli("cluster", "force-restart", "--accept-data-loss")
        restart_with_limits(cluster, max_slot_lag_mb=1, disk_reserve_mb=256)
        check_slots(cluster, "first", "second", "55000")
        check_invalidation(cluster, change_mb=2, expected_slot_count=2)
        check_slots(cluster, "second", "third", "55000")

        restart_with_limits(cluster, max_slot_lag_mb=1000, disk_reserve_mb=100_000_000)
        check_invalidation(cluster, change_mb=65, expected_slot_count=3)
        check_slots(cluster, "third", "fourth", "55000")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
