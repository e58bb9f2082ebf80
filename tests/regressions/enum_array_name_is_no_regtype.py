"""The name that the catalog reports for an enum array does not resolve, so TypeORM cannot start.

The script sends the cast of TypeORM's loadTables. --control uses a text[] column.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

TYPEORM_QUERY = """
SELECT column_name, ('"' || "udt_schema" || '"."' || "udt_name" || '"')::"regtype"::text
FROM "information_schema"."columns" WHERE table_schema = 'public' AND table_name = 'parcels'
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TYPE handling AS ENUM ('fragile', 'cooled')")
        element_type = "text" if options.control else "handling"
        connection.execute(f"CREATE TABLE parcels (flags {element_type}[])")
        try:
            rows = connection.execute(TYPEORM_QUERY).fetchall()
        except psycopg.errors.UndefinedObject as error:
            raise BugFound(f"expected the type {element_type}[], got 42704: {error}") from error
        assert rows == [("flags", f"{element_type}[]")], rows


run_reproduction(reproduce_bug)
