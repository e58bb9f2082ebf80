"""A SELECT that is bound to a named portal and never executed runs at the transaction's next write.

asyncpg opens a cursor with Bind alone. In PostgreSQL, its nextval has no effect until a fetch.
--control omits the write.
"""
import argparse
import asyncio

import asyncpg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict


async def get_next_value(dsn: str, has_write: bool) -> int:
    parameters = conninfo_to_dict(dsn)
    connection = await asyncpg.connect(
        database=parameters["dbname"],
        **{key: parameters[key] for key in ("host", "port", "user", "password")},
    )
    await connection.execute("CREATE SEQUENCE numbers CACHE 1; CREATE TABLE parcels (id int)")
    async with connection.transaction():
        await connection.cursor("SELECT nextval('numbers')")
        if has_write:
            await connection.execute("INSERT INTO parcels VALUES (1)")
    return await connection.fetchval("SELECT nextval('numbers')")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        value = asyncio.run(get_next_value(cluster.dsns[0], has_write=not options.control))
    if value != 1:
        raise BugFound(f"expected 1 from the first executed nextval, actual {value}")


run_reproduction(reproduce_bug)
