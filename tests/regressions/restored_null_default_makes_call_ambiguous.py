"""BAK11: the DEFAULT NULL that a restore supplied made the calls of an overload ambiguous.

Release 0.4.0 discarded DEFAULT NULL, so get_price(1) called the routine with one parameter. The
restore gave the other routine that default back. The call then failed with 42725, and a view with
that call was not restored. The script runs the statements that the backup of that release has.

--control gives the second routine another name.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

RESTORE = """
    SET quorate.restore_mode = on;
    CREATE FUNCTION get_price(weight int) RETURNS int LANGUAGE sql AS 'SELECT weight';
    CREATE FUNCTION {name}(weight int DEFAULT 1, coupon text) RETURNS int
      LANGUAGE sql AS 'SELECT 0'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        name = "get_discount" if options.control else "get_price"
        cluster.open_connection().execute(RESTORE.format(name=name))
        try:
            (actual,) = cluster.open_connection().execute("SELECT get_price(5)").fetchone()
        except psycopg.Error as error:
            actual = error.sqlstate
    if actual != 5:
        raise BugFound(f"expected 5, actual {actual}")


run_reproduction(reproduce_bug)
