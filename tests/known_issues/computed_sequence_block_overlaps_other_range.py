"""A client reserves ids by setval(s, id + 1000), where id comes from a column default.

The default takes its value from the connection's range, which another connection's has followed.
The block from id + 1 therefore includes an id of that connection. In PostgreSQL 15, id is the
newest. The position is beyond all ranges, like that of a deliberate advance.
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
        (rival_id,) = rival.execute(INSERT).fetchone()
        (last_id,) = importer.execute(INSERT).fetchone()
        importer.execute(f"SELECT setval('parcels_id_seq', {last_id + 1000})")
    if last_id < rival_id <= last_id + 1000:
        raise BugFound(f"expected 1000 unused ids after {last_id}, but {rival_id} is in use")


run_reproduction(reproduce_bug)
