"""DUR3, SCH8: a writer that runs during a second restore is not refused, and repeats sequence
values.

The operator restores to one time, tries the result, deletes the storage directories and restores to
a later time with the same cluster file. The writer and a client's connection keep running. The
source's writer restarted between the two times. The cluster must refuse to work, or give new ids.
--control omits those restarts of the source's writer, and the cluster then reports `commits are
lost`.
"""
import argparse
import shutil
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import kill_named_nodes, start_named_nodes
from support.repository import restore_cluster, start_archiver

STORAGE_NAMES = [f"storage-{number}" for number in range(1, 7)]
INSERT = "INSERT INTO parcels DEFAULT VALUES"


def get_time(cluster: Cluster) -> str:
    return cluster.open_connection().execute("SELECT clock_timestamp()::text").fetchone()[0]


def repeat_restore(target: Cluster, *arguments: object) -> None:
    kill_named_nodes(target, *STORAGE_NAMES)
    for name in STORAGE_NAMES:
        directory = target.data_directory / name
        shutil.rmtree(directory)
        command = [target.quorate, "create-volume", "--for-restore", "--data-dir", directory]
        subprocess.run(command, check=True, capture_output=True)
    start_named_nodes(target, *STORAGE_NAMES)
    cluster_file = target.data_directory / "cluster.toml"
    subprocess.run(
        [target.quorate, "restore", "--cluster-file", cluster_file, *arguments], check=True
    )


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1, "--segments", 2, name="source") as source:
        source.open_connection().execute("CREATE TABLE parcels (id serial)")
        archiver = start_archiver(source, repository)
        try:
            source.run_cli("backup", "--repository", repository)
            first_time = get_time(source)
            for _ in range(0 if options.control else 6):
                kill_named_nodes(source, "writer-1")
                source.start_nodes()
            connection = source.open_connection()
            for _ in range(100):
                connection.execute(INSERT)
            second_time = get_time(source)
            time.sleep(2)
        finally:
            archiver.terminate()
            archiver.wait()

    with restore_cluster(options, "--repository", repository, "--to-time", first_time) as (
        target,
        _,
    ):
        connection = target.open_connection()
        for _ in range(9):
            connection.execute(INSERT)
        repeat_restore(target, "--repository", repository, "--to-time", second_time)
        time.sleep(3)
        if not wait_until(lambda: target.get_nodes()["writer-1"]["state"] == "up", 10):
            print(target.get_nodes()["storage-1"]["detail"])
            return
        try:
            new_id = connection.execute(INSERT + " RETURNING id").fetchone()[0]
        except psycopg.OperationalError as error:
            print(error)
            return
        query = "SELECT count(*) FROM parcels WHERE id = %s"
        if (row_count := connection.execute(query, [new_id]).fetchone()[0]) != 1:
            raise BugFound(
                f"expected a refusal or a new id, got id {new_id}, which {row_count} rows have"
            )


run_reproduction(reproduce_bug)
