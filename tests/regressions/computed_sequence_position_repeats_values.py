"""A client reserved a block of ids by setval(s, id + n), where id came from a column default.

The default takes its value from the connection's range, which another connection's has followed.
The sequence therefore moved back, and repeated a value. In PostgreSQL 15 that id is the newest.
That setval now gets 0A000, and deliberate resets still work.
--control gives the sequence CACHE 1, so that setval must succeed.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

INSERT = "INSERT INTO parcels DEFAULT VALUES RETURNING id"
RESET_PREPARATIONS = ["DISCARD SEQUENCES", "TRUNCATE parcels", "SELECT max(id) FROM parcels"]


def take_outdated_id(cluster: Cluster, is_control: bool) -> tuple[psycopg.Connection, int]:
    importer, rival = cluster.open_connection(0), cluster.open_connection(1)
    importer.execute("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id bigserial)")
    if is_control:
        importer.execute("ALTER SEQUENCE parcels_id_seq CACHE 1")
    importer.execute("INSERT INTO parcels SELECT FROM generate_series(1, 20)")
    rival.execute(INSERT)
    return importer, importer.execute(INSERT).fetchone()[0]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        importer, last_id = take_outdated_id(cluster, options.control)
        try:
            importer.execute(f"SELECT setval('parcels_id_seq', {last_id + 2})")
        except psycopg.errors.FeatureNotSupported:
            if options.control:
                raise
        importer.execute("INSERT INTO parcels SELECT FROM generate_series(1, 20)")
        duplicates = importer.execute(
            "SELECT id FROM parcels GROUP BY id HAVING count(*) > 1").fetchall()
        if duplicates:
            raise BugFound(f"expected unique ids, got twice: {duplicates}")
        for preparation in RESET_PREPARATIONS:
            importer, last_id = take_outdated_id(cluster, options.control)
            importer.execute(preparation)
            importer.execute(f"SELECT setval('parcels_id_seq', {last_id + 2})")
            if (next_id := importer.execute(INSERT).fetchone()[0]) != last_id + 3:
                raise BugFound(f"after {preparation}: expected id {last_id + 3}, got {next_id}")


run_reproduction(reproduce_bug)
