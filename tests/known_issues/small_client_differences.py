"""Small differences of portals and COPY from PostgreSQL 15 (RD11, TXN3).

Each case has a new connection, and must give the result of PostgreSQL 15. With --control, each
omits its trigger.
"""
import argparse
import asyncio
import threading

import asyncpg
import psycopg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters VALUES (1, 0), (2, 0);
    CREATE FUNCTION add_one(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1';
    CREATE FUNCTION add_one_stable(n int) RETURNS int STABLE LANGUAGE sql AS 'SELECT n + 1'"""


def write_between_fetches(connection, dsn: str, has_trigger: bool):
    """The portal is named, and its function has the default volatility and no side effect."""

    async def fetch_rows() -> list[int]:
        parameters = conninfo_to_dict(dsn)
        client = await asyncpg.connect(
            host=parameters["host"],
            port=int(parameters["port"]),
            user=parameters["user"],
            password=parameters.get("password"),
            database=parameters["dbname"],
        )
        query = f"SELECT {'add_one' if has_trigger else 'add_one_stable'}(id) FROM counters"
        values = []
        async with client.transaction():
            async for row in client.cursor(query, prefetch=1):
                values.append(row[0])
                await client.execute("UPDATE counters SET total = 0 WHERE id = 2")
        return sorted(values)

    return asyncio.run(fetch_rows())


def copy_update_beside_rival(connection, dsn: str, has_trigger: bool):
    """A COPY that is the only statement of its transaction is one-shot."""
    increment = "UPDATE counters SET total = total + 1 WHERE id = 1"
    timer = threading.Timer(0.3, psycopg.connect(dsn, autocommit=True).execute, [increment])
    if has_trigger:
        timer.start()
    with connection.cursor().copy(f"COPY ({increment} RETURNING pg_sleep(0.8)) TO STDOUT") as copy:
        return len(list(copy))


CASES = [
    (write_between_fetches, [2, 3]),
    (copy_update_beside_rival, 1),
]


def list_failures(dsn: str, has_trigger: bool) -> list[str]:
    failures = []
    psycopg.connect(dsn, autocommit=True).execute(SCHEMA)
    for run_case, expected in CASES:
        try:
            actual = run_case(psycopg.connect(dsn, autocommit=True), dsn, has_trigger)
        except (psycopg.Error, asyncpg.PostgresError) as error:
            actual = error.sqlstate or "a lost connection"
        if actual != expected:
            failures.append(f"{run_case.__name__}: expected {expected}, actual {actual}")
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        failures = list_failures(cluster.dsns[0], not options.control)
    if failures:
        raise BugFound("; ".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
