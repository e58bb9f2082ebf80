"""A cast of a text column to name gives the collation "C", also as the argument of a routine.

lower then keeps 'É'. PostgreSQL 15 keeps the collation of the column, and gives 'é'. --control
omits the cast.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    cast = "" if options.control else "::name::text"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("""
            CREATE TABLE depots AS SELECT 'É'::text AS code;
            CREATE FUNCTION fold_case(code text) RETURNS text LANGUAGE sql
                AS 'SELECT lower(code)'""")
        actual = connection.execute(
            f"SELECT lower(code{cast}), fold_case(code{cast}) FROM depots").fetchone()
    if actual != ("é", "é"):
        raise BugFound(f"expected ('é', 'é'), actual {actual}")


run_reproduction(reproduce_bug)
