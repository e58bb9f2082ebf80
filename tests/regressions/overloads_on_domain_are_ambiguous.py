"""A call cannot choose between overloads on a domain and on its base type.

--control omits the overload on the base type.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE DOMAIN weight AS int")
        for type_name in ["weight"] if options.control else ["weight", "int"]:
            connection.execute(
                f"CREATE FUNCTION get_type_name({type_name}) RETURNS text LANGUAGE sql"
                f" AS $$ SELECT '{type_name}' $$"
            )
        try:
            row = connection.execute("SELECT get_type_name(1::weight)").fetchone()
        except psycopg.errors.AmbiguousFunction as error:
            raise BugFound("expected the overload on the domain, but got 42725") from error
        if row != ("weight",):
            raise BugFound(f"expected the overload on the domain, but got {row}")


run_reproduction(reproduce_bug)
