"""After ADD COLUMN, a `SELECT *` that a driver has cached fails with 0A000 on every later call.

asyncpg, JDBC and ActiveRecord prepare statements by themselves. On PostgreSQL they prepare one
again, without an error, when it fails with 0A000 and the error field R (routine) is
"RevalidateCachedQuery". Quorate sends no such field, so the drivers keep the outdated statement.
This script uses asyncpg with its default settings.

--control names the columns of the query.
"""
import argparse
import asyncio

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from harness import BugFound, run_reproduction, start_cluster

CALL_COUNT = 5


async def collect_outcomes(dsn: str, query: str) -> list[str]:
    """Returns "ok" or the SQLSTATE for each call after the schema change."""
    parameters = conninfo_to_dict(dsn)
    connection = await asyncpg.connect(
        host=parameters["host"],
        port=parameters["port"],
        user=parameters["user"],
        password=parameters["password"],
        database=parameters["dbname"],
    )
    await connection.execute(
        "CREATE TABLE parcels (id integer PRIMARY KEY); INSERT INTO parcels VALUES (1)"
    )
    await connection.fetch(query, 1)
    await connection.execute("ALTER TABLE parcels ADD COLUMN note text")
    outcomes = []
    for _ in range(CALL_COUNT):
        try:
            await connection.fetch(query, 1)
            outcomes.append("ok")
        except asyncpg.PostgresError as error:
            outcomes.append(error.sqlstate)
    await connection.close()
    return outcomes


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        query = f"SELECT {'id' if options.control else '*'} FROM parcels WHERE id = $1"
        outcomes = asyncio.run(collect_outcomes(cluster.dsns[0], query))
        if outcomes != ["ok"] * CALL_COUNT:
            raise BugFound(
                f"expected {CALL_COUNT} successful calls after ADD COLUMN, got {outcomes}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
