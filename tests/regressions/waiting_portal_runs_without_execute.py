"""With quorate.on_conflict = wait, Bind computes all rows of a query, and their writes commit.

A portal that is never executed must have no effect. One that is executed later must run then, and
wait for the holder of its row.

--control uses neither waiting nor a holder.
"""
import argparse
import asyncio

import asyncpg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, weight int);
    INSERT INTO parcels VALUES (1, 0), (2, 0);
    CREATE FUNCTION add_weight() RETURNS int LANGUAGE sql
      AS 'UPDATE parcels SET weight = weight + 1 WHERE id = 1 RETURNING weight'"""
QUERIES = ["SELECT add_weight() FROM parcels WHERE id = 1",
           "SELECT add_weight() FROM parcels WHERE id = 2 FOR UPDATE"]


async def list_failures(dsn: str, is_control: bool) -> list[str]:
    settings = {} if is_control else {"quorate.on_conflict": "wait"}
    parameters = conninfo_to_dict(dsn)
    parameters["database"] = parameters.pop("dbname")
    client, holder = [
        await asyncpg.connect(**parameters, server_settings=settings) for _ in range(2)]
    await client.execute(SCHEMA)
    failures = []
    for query in QUERIES:
        await client.execute("UPDATE parcels SET weight = 0")
        async with client.transaction():
            await client.cursor(query)
        if weight := await client.fetchval("SELECT sum(weight) FROM parcels"):
            failures.append(f"{query} without a fetch: expected the weight 0, actual {weight}")
            continue
        if is_control:
            continue
        await holder.execute("BEGIN; UPDATE parcels SET weight = 10 WHERE id = 1")
        async with client.transaction():
            fetch = asyncio.create_task((await client.cursor(query)).fetchrow())
            await asyncio.sleep(0.3)
            await holder.execute("COMMIT")
            if (weight := (await fetch)[0]) != 11:
                failures.append(f"{query} after a wait: expected the weight 11, actual {weight}")
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        failures = asyncio.run(list_failures(cluster.dsns[0], options.control))
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
