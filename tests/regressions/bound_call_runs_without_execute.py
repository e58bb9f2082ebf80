"""Bind runs a CALL, and Sync commits it, although the client never sent Execute (RD11, CLI5).

asyncpg's Connection.cursor() and pg-cursor send Bind and wait for a fetch. In PostgreSQL 15, a
portal that is closed without Execute has no effect, and one that is executed later runs then.
--control binds a SELECT of an equal function.
"""
import argparse
import asyncio

import asyncpg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict

SCHEMA = """
    CREATE TABLE charges (id serial PRIMARY KEY, amount int);
    CREATE PROCEDURE charge(INOUT n int) LANGUAGE plpgsql AS
      'BEGIN INSERT INTO charges (amount) VALUES (n); END';
    CREATE FUNCTION add_charge(n int) RETURNS int LANGUAGE plpgsql AS
      'BEGIN INSERT INTO charges (amount) VALUES (n); RETURN n; END'"""


async def count_charges_after_bind(dsn: str, statement: str) -> int:
    parameters = conninfo_to_dict(dsn)
    connection = await asyncpg.connect(
        host=parameters["host"], port=int(parameters["port"]), user=parameters["user"],
        password=parameters.get("password"), database=parameters["dbname"])
    await connection.execute(SCHEMA)
    async with connection.transaction():
        await connection.cursor(statement, 5)
    return await connection.fetchval("SELECT count(*) FROM charges")


def reproduce_bug(options: argparse.Namespace) -> None:
    statement = "SELECT add_charge($1)" if options.control else "CALL charge($1)"
    with start_cluster(options, "--writers", 1) as cluster:
        row_count = asyncio.run(count_charges_after_bind(cluster.dsns[0], statement))
    if row_count != 0:
        raise BugFound(
            f"rows committed by the unexecuted {statement}: expected 0, actual {row_count}")


run_reproduction(reproduce_bug)
