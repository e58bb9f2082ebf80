"""A cast of a text column to name gives the collation "C" to a built-in function.

lower then keeps 'É'. PostgreSQL 15 keeps the collation of the column, and gives 'é'. --control
omits the cast.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    cast = "" if options.control else "::name::text"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE depots AS SELECT 'É'::text AS code")
        (actual,) = connection.execute(f"SELECT lower(code{cast}) FROM depots").fetchone()
    if actual != "é":
        raise BugFound(f"expected 'é', actual {actual!r}")


run_reproduction(reproduce_bug)
