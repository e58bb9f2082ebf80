"""An ordinary asyncpg application with quorate.on_conflict = replay aborts its writers. No fault is
injected.

32 clients on two writers read a row with fetchval(), change a stock level by +1 or -1 in the same
transaction block, and then update a hot counter. fetchval() and fetchrow() execute their portal
with a row limit of 1, so it stays unfinished.

Expected: every writer keeps running. Actual: within seconds, the writers exit with
`contention_scheduler.cc:54: CHECK(tickets_.emplace(request.priority, ticket.get()).second) failed`.
--control uses fetch(), which has no row limit.
"""
import argparse
import asyncio
import random
import time

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from harness import BugFound, run_reproduction, start_cluster

CLIENT_COUNT = 32
ROW_COUNT = 4
DURATION_SECONDS = 20


async def run_client(dsn: str, has_row_limit: bool, deadline: float) -> None:
    fields = conninfo_to_dict(dsn)
    connection = await asyncpg.connect(
        host=fields["host"],
        port=int(fields["port"]),
        user=fields["user"],
        password=fields["password"],
        database=fields["dbname"],
        server_settings={"quorate.on_conflict": "replay"},
    )
    execute_query = connection.fetchval if has_row_limit else connection.fetch
    while time.monotonic() < deadline:
        row_id = random.randint(1, ROW_COUNT)
        try:
            async with connection.transaction():
                await execute_query("SELECT id FROM stock WHERE id = $1", row_id)
                await execute_query(
                    "UPDATE stock SET quantity = quantity + $1 WHERE id = $2 RETURNING id",
                    random.choice([1, -1]),
                    row_id,
                )
            await connection.execute("UPDATE counters SET total = total + 1")
        except asyncpg.SerializationError:
            continue


async def run_clients(dsns: list[str], has_row_limit: bool) -> list[BaseException]:
    """Returns the exceptions with which clients have ended."""
    deadline = time.monotonic() + DURATION_SECONDS
    clients = [
        run_client(dsns[index % len(dsns)], has_row_limit, deadline)
        for index in range(CLIENT_COUNT)
    ]
    return [error for error in await asyncio.gather(*clients, return_exceptions=True) if error]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 2, "--zone-rtt-ms", 2
    ) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, quantity int); CREATE TABLE counters (total"
            " bigint)"
        )
        connection.execute(
            f"INSERT INTO stock SELECT id, 1000 FROM generate_series(1, {ROW_COUNT}) AS id"
        )
        connection.execute("INSERT INTO counters VALUES (0)")
        start_time = time.monotonic()
        errors = asyncio.run(run_clients(cluster.dsns, has_row_limit=not options.control))
        failed_checks = [
            f"{path.stem}: {line}"
            for path in sorted(cluster.data_directory.glob("logs/writer-*.log"))
            for line in path.read_text().splitlines()
            if "CHECK(" in line
        ]
        if failed_checks:
            raise BugFound(
                f"expected no crash; within {time.monotonic() - start_time:.1f} s: {failed_checks}"
            )
        if errors:
            raise errors[0]


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
