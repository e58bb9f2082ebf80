"""A column of a base type cannot select between overloads on that type and on a domain.

--control passes a constant.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE DOMAIN weight AS int")
        connection.execute("CREATE TABLE parcels AS SELECT 1 AS id")
        for type_name in ["weight", "int"]:
            connection.execute(
                f"CREATE FUNCTION get_type_name({type_name}) RETURNS text LANGUAGE sql"
                f" AS $$ SELECT '{type_name}' $$"
            )
        argument = "1" if options.control else "id"
        try:
            row = connection.execute(f"SELECT get_type_name({argument}) FROM parcels").fetchone()
        except psycopg.errors.AmbiguousFunction as error:
            raise BugFound("expected the overload on int, but got 42725") from error
        assert row == ("int",), row


run_reproduction(reproduce_bug)
