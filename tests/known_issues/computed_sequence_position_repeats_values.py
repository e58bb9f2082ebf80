"""A client reserves a block of ids by setval(s, id + n), where id comes from a column default.

The default takes its value from the connection's range, which another connection's has followed.
The sequence therefore moves back, and repeats a value. In PostgreSQL 15 that id is the newest.
--control gives the sequence CACHE 1.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

INSERT = "INSERT INTO parcels DEFAULT VALUES RETURNING id"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        importer, rival = cluster.open_connection(0), cluster.open_connection(1)
        importer.execute("CREATE TABLE parcels (id bigserial)")
        if options.control:
            importer.execute("ALTER SEQUENCE parcels_id_seq CACHE 1")
        importer.execute("INSERT INTO parcels SELECT FROM generate_series(1, 20)")
        rival.execute(INSERT)
        (last_id,) = importer.execute(INSERT).fetchone()
        importer.execute(f"SELECT setval('parcels_id_seq', {last_id + 2})")
        importer.execute("INSERT INTO parcels SELECT FROM generate_series(1, 20)")
        duplicates = importer.execute(
            "SELECT id FROM parcels GROUP BY id HAVING count(*) > 1").fetchall()
    if duplicates:
        raise BugFound(f"expected unique ids, got twice: {duplicates}")


run_reproduction(reproduce_bug)
