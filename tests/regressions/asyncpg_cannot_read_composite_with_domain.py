"""CLI4: asyncpg cannot read any value of a composite type that has a field of a domain.

pg_attribute names the domain, but the binary record has the OID of its base type. asyncpg compares
them, and raises OutdatedSchemaCacheError in every attempt, also on a new connection. For INSERT
... RETURNING, it raises that although the row is committed. PostgreSQL 15 returns the values.

With --control, the field has the base type.
"""
import argparse
import asyncio

import asyncpg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict


async def list_failures(dsn: str) -> list[str]:
    parameters = conninfo_to_dict(dsn)
    failures = []
    for query in ("INSERT INTO charges VALUES ((5, 'EUR')) RETURNING *", "SELECT * FROM charges"):
        connection = await asyncpg.connect(
            host=parameters["host"], port=int(parameters["port"]), user=parameters["user"],
            password=parameters["password"], database=parameters["dbname"])
        try:
            await connection.fetch(query)
        except asyncpg.exceptions.OutdatedSchemaCacheError as error:
            failures.append(f"\n  {query}: expected (5, 'EUR'), got {error!r}")
        await connection.close()
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE DOMAIN cents AS int CHECK (VALUE >= 0);
            CREATE TYPE price AS (amount {"int" if options.control else "cents"}, currency text);
            CREATE TABLE charges (total price)""")
        if failures := asyncio.run(list_failures(cluster.dsns[0])):
            rows = connection.execute("SELECT total::text FROM charges").fetchall()
            raise BugFound("".join(failures) + f"\n  The table has {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
