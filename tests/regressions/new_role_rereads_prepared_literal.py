"""An unrelated role, type or routine makes a prepared statement read its literal 'now' again.

PostgreSQL fixes the value at the PREPARE.

--control creates none.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("PREPARE cutoff AS SELECT 'now'::timestamptz, lower('A')")
        expected = connection.execute("EXECUTE cutoff").fetchone()[0]
        if not options.control:
            cluster.open_connection().execute(
                "CREATE ROLE depot; CREATE DOMAIN weight AS int;"
                "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'"
            )
        actual = connection.execute("EXECUTE cutoff").fetchone()[0]
    if actual != expected:
        raise BugFound(f"expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
