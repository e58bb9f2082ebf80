"""The result of || on arrays of a domain has the base type, so a literal beside it is not rounded.

PostgreSQL 15 reads '{1.26}' as an array of the domain, and finds it equal to {1.3}. --control casts
the result to that type.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE DOMAIN weight AS numeric(4, 1);
    CREATE TABLE parcels (weights weight[], extra_weights weight[]);
    INSERT INTO parcels VALUES ('{1.3}', '{}')"""


def reproduce_bug(options: argparse.Namespace) -> None:
    cast = "::weight[]" if options.control else ""
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        row_count = connection.execute(
            f"SELECT FROM parcels WHERE (weights || extra_weights){cast} = '{{1.26}}'").rowcount
    if row_count != 1:
        raise BugFound(f"expected 1 row, got {row_count}")


run_reproduction(reproduce_bug)
