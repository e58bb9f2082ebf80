"""RD11, WAIT1: a portal with side effects must compute only the rows that the client fetches.

With quorate.on_conflict = wait, asyncpg's fetchval sends an Execute with a limit of one row inside
a transaction block. The query's function runs for all four jobs, and its writes commit. A query
that tries an advisory lock for each row keeps four session locks. PostgreSQL 15 does each for one
row.

With --control, the session has quorate.on_conflict = error.
"""
import argparse
import asyncio

import asyncpg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY);
    CREATE TABLE claims (job_id int);
    INSERT INTO jobs VALUES (1), (2), (3), (4);
    CREATE FUNCTION claim_job(id int) RETURNS int LANGUAGE sql
        AS 'INSERT INTO claims VALUES (id) RETURNING job_id'"""
CASES = {
    "SELECT claim_job(id) FROM jobs ORDER BY id": "SELECT count(*) FROM claims",
    "SELECT id FROM jobs WHERE pg_try_advisory_lock(id) FOR UPDATE":
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'",
}


async def check_effects(dsn: str, setup: str) -> None:
    parameters = conninfo_to_dict(dsn)
    client = await asyncpg.connect(
        host=parameters["host"], port=int(parameters["port"]), user=parameters["user"],
        password=parameters.get("password"), database=parameters["dbname"])
    await client.execute(setup)
    await client.execute(SCHEMA)
    failures = []
    for query, count_query in CASES.items():
        async with client.transaction():
            await client.fetchval(query)
        if (effect_count := await client.fetchval(count_query)) != 1:
            failures.append(f"{query}: expected effects for 1 row, got {effect_count}")
    if failures:
        raise BugFound("; ".join(failures))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        policy = "error" if options.control else "wait"
        asyncio.run(check_effects(cluster.dsns[0], f"SET quorate.on_conflict = {policy}"))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
