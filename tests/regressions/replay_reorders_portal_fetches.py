"""A replay computes all rows of a portal at its first fetch, and commits other writes.

Promises TXN6 and TXN26. A client fetches a query with a writing function row by row, as asyncpg's
cursor and JDBC's fetch size do, and takes a batch number with nextval before each fetch. The
function stores currval. With quorate.on_conflict = replay, the transaction loses a conflict on
another row. Its replay stores the first batch number in every row. A SET or set_config between the
fetches is lost in the same way.

The result must be that of PostgreSQL 15, 40001 or 0A000. --control omits the conflict.
"""
import argparse
import asyncio

import asyncpg
from harness import BugFound, Cluster, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters VALUES (1, 0);
    CREATE TABLE parcels (id int PRIMARY KEY);
    INSERT INTO parcels VALUES (1), (2), (3);
    CREATE SEQUENCE batches;
    CREATE TABLE assignments (parcel_id int PRIMARY KEY, batch_id bigint);
    CREATE FUNCTION assign_parcel(parcel_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
      INSERT INTO assignments VALUES (parcel_id, currval('batches'));
      RETURN parcel_id;
    END $$"""
INCREMENT = "UPDATE counters SET total = total + 1 WHERE id = 1"


async def assign_parcels(cluster: Cluster, has_conflict: bool) -> dict[int, int]:
    """Returns the batch of each parcel, as the client has chosen it."""
    parameters = conninfo_to_dict(cluster.dsns[0])
    client = await asyncpg.connect(
        host=parameters["host"], port=int(parameters["port"]), user=parameters["user"],
        password=parameters.get("password"), database=parameters["dbname"])
    await client.execute("SET quorate.on_conflict = replay")
    batch_by_parcel = {}
    try:
        async with client.transaction():
            await client.execute(INCREMENT)
            batch_id = await client.fetchval("SELECT nextval('batches')")
            cursor = await client.cursor("SELECT assign_parcel(id) FROM parcels")
            while row := await cursor.fetchrow():
                batch_by_parcel[row[0]] = batch_id
                batch_id = await client.fetchval("SELECT nextval('batches')")
            if has_conflict:
                cluster.open_connection(1).execute(INCREMENT)
    except (asyncpg.SerializationError, asyncpg.FeatureNotSupportedError):
        return {}
    return batch_by_parcel


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        expected = asyncio.run(assign_parcels(cluster, not options.control))
        actual = dict(cluster.open_connection().execute("SELECT * FROM assignments").fetchall())
    if actual != expected:
        raise BugFound(f"batch of each parcel: expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
