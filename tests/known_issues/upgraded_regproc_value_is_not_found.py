"""OPS15: after the upgrade, a query misses a regproc value that was written with its schema.

Release 0.4.0 stored the text of the literal. The same literal now becomes scan, and values are
compared as text. So the row is not found, and its primary key admits the routine a second time.
The fixture is a cluster of that release after:

    CREATE FUNCTION scan() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE TABLE handlers (routine regproc PRIMARY KEY);
    INSERT INTO handlers VALUES ('public.scan');

--control first runs the UPDATE of CHANGELOG.md.
"""
import argparse

from harness import BugFound, run_reproduction
from support.fixtures import extract_cluster

QUERY = "SELECT FROM handlers WHERE routine = 'public.scan'::regproc"
INSERT = "INSERT INTO handlers VALUES ('public.scan') ON CONFLICT DO NOTHING"


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "ac15da91/regproc_cluster.tar.xz") as cluster:
        cluster.start_nodes()
        connection = cluster.open_connection()
        if options.control:
            connection.execute("UPDATE handlers SET routine = routine::text::regproc")
        row_counts = [connection.execute(sql).rowcount for sql in (QUERY, INSERT)]
    if row_counts != [1, 0]:
        raise BugFound(f"expected the counts [1, 0] of found and inserted rows, got {row_counts}")


run_reproduction(reproduce_bug)
