"""BAK11: a logical restore changed the order of foreign keys, so a valid DELETE failed afterwards.

Actions and checks run in the creation order of the keys. The restore created the key of a
partitioned table after those of all other tables, whatever their original order.

--control declares both keys on the partition.
"""
import argparse

import psycopg
from harness import PORT_RANGE_SIZE, BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE scans (origin int, destination int) PARTITION BY LIST (origin);
    CREATE TABLE other_scans PARTITION OF scans DEFAULT;
    ALTER TABLE {table} ADD FOREIGN KEY (origin) REFERENCES depots ON DELETE CASCADE;
    ALTER TABLE other_scans ADD FOREIGN KEY (destination) REFERENCES depots;
    INSERT INTO depots VALUES (1);
    INSERT INTO scans VALUES (1, 1)"""


def delete_depot(cluster: Cluster) -> str | None:
    """Returns the command tag, or the SQLSTATE of the error."""
    try:
        return cluster.open_connection().execute("DELETE FROM depots").statusmessage
    except psycopg.errors.ForeignKeyViolation as error:
        return error.sqlstate


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "database.backup"
    with (
        start_cluster(options, "--writers", 1) as source,
        start_cluster(
            options, "--writers", 1, name="target", port_offset=PORT_RANGE_SIZE) as target,
    ):
        source.open_connection().execute(
            SCHEMA.format(table="other_scans" if options.control else "scans"))
        source.run_cli("backup", "--output", backup_path)
        target.run_cli("restore", "--input", backup_path)
        expected, actual = delete_depot(source), delete_depot(target)
    if actual != expected:
        raise BugFound(f"expected {expected} as in the source, got {actual}")


run_reproduction(reproduce_bug)
