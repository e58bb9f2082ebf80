"""A replication slot must never continue after a restore, a forced restart or too much lag.

Publications and replica identities survive all three, and a new slot works.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.repository import restore_cluster

CREATE_SLOT = "SELECT pg_create_logical_replication_slot(%s, 'test_decoding')"
GET_CHANGES = "SELECT data FROM pg_logical_slot_get_changes(%s, NULL, NULL, 'include-xids', '0')"
REASON = "SELECT invalidation_reason FROM pg_replication_slots WHERE slot_name = %s"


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
        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        cluster_file.write_text("max_slot_lag_mb = 1\n" + cluster_file.read_text())
        cluster.start_nodes()
        wait_until(lambda: is_writer_ready(cluster), 30)
        check_slots(cluster, "first", "second", "55000")

        connection = cluster.open_connection()
        connection.execute("INSERT INTO scans VALUES (repeat('x', 2000000))")
        wait_until(lambda: connection.execute(REASON, ["second"]).fetchone() != (None,), 30)
        check_slots(cluster, "second", "third", "55000")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
