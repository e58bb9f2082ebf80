"""COPY FROM commits wrong values if a column type changes while its data arrives.

asyncpg encodes the rows in binary for `weight integer`. Another session changes the column to
`real` before the last row is sent, and the writer decodes the integer bytes as floats.
With --control, the type changes before the COPY starts.
"""
import argparse
import asyncio
from collections.abc import AsyncIterator

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from harness import BugFound, Cluster, run_reproduction, start_cluster

ROWS = [(1, 1500), (2, 20), (3, -7)]
MIGRATION = "ALTER TABLE parcels ALTER COLUMN weight TYPE real"


async def copy_rows(cluster: Cluster, is_control: bool) -> None:
    administrator = cluster.open_connection(1)
    administrator.execute("CREATE TABLE parcels (id int PRIMARY KEY, weight integer)")
    if is_control:
        administrator.execute(MIGRATION)

    async def generate_rows() -> AsyncIterator[tuple[int, int]]:
        yield ROWS[0]
        await asyncio.sleep(1)  # The writer enters copy-in mode.
        if not is_control:
            administrator.execute(MIGRATION)
        for row in ROWS[1:]:
            yield row

    parameters = conninfo_to_dict(cluster.dsns[0])
    loader = await asyncpg.connect(
        host=parameters["host"], port=parameters["port"], user=parameters["user"],
        password=parameters["password"], database=parameters["dbname"])
    try:
        command_tag = await loader.copy_records_to_table("parcels", records=generate_rows())
    except asyncpg.SerializationError:
        if is_control:
            raise
        return
    actual_rows = [tuple(row) for row in await loader.fetch("SELECT * FROM parcels ORDER BY id")]
    if actual_rows != ROWS:
        raise BugFound(f"expected 40001 or {ROWS}, actual {command_tag!r} with {actual_rows}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        asyncio.run(copy_rows(cluster, options.control))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
