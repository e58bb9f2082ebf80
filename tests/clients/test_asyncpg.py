import asyncio

import asyncpg
import pytest

from samples import SAMPLES


@pytest.fixture
def run_with_pool(parameters):
    """Runs a coroutine function with a connection pool as its argument."""

    async def run(function):
        options = {name: parameters[name] for name in ("host", "port", "user", "password")}
        async with asyncpg.create_pool(
                database=parameters["dbname"], min_size=1, max_size=4, **options) as pool:
            return await function(pool)

    return lambda function: asyncio.run(run(function))


def test_values_round_trip(run_with_pool):
    async def check_values(pool):
        for type_name, value in SAMPLES + [("jsonb", '{"a": [1, 2]}')]:
            assert await pool.fetchval(f"SELECT $1::{type_name}", value) == value, type_name

    run_with_pool(check_values)


def test_composite_values_round_trip(run_with_pool):
    async def check_values(pool):
        await pool.execute("CREATE TYPE stop AS (number int, names text[])")
        stop = await pool.fetchval("SELECT $1::stop", (None, ["a", None]))
        assert dict(stop) == {"number": None, "names": ["a", None]}
        stops = await pool.fetchval("SELECT $1::stop[]", [(1, []), None])
        assert (tuple(stops[0]), stops[1]) == ((1, []), None)
        assert await pool.fetchval("SELECT ROW(1, 'a', ROW(true))") == (1, "a", (True,))
        assert (await pool.fetchval("SELECT d FROM depots d WHERE id = 1"))["id"] == 1
        await pool.execute("DROP TYPE stop")

    run_with_pool(check_values)


def test_concurrent_statements_share_a_pool(run_with_pool):
    async def insert_parcels(pool):
        await asyncio.gather(*(
            pool.execute("INSERT INTO parcels (depot_id, weight) VALUES ($1, $2)", 1, weight)
            for weight in range(1, 41)))
        return await pool.fetchval("SELECT sum(weight) FROM parcels WHERE depot_id = ANY($1)", [1])

    assert run_with_pool(insert_parcels) == 820


def test_executemany_is_atomic(run_with_pool):
    async def insert_parcels(pool):
        insert = "INSERT INTO parcels (weight) VALUES ($1)"
        with pytest.raises(asyncpg.CheckViolationError):
            await pool.executemany(insert, [(weight,) for weight in range(5000, -1, -1)])
        await pool.executemany(insert, [(1,), (2,)])
        return await pool.fetchval("SELECT count(*) FROM parcels")

    assert run_with_pool(insert_parcels) == 2


def test_copy_and_cursor(run_with_pool):
    async def copy_and_fetch(pool):
        async with pool.acquire() as connection, connection.transaction():
            await connection.copy_records_to_table(
                "parcels", columns=["id", "weight"], records=[(n, n) for n in range(1, 101)])
            cursor = connection.cursor("SELECT id FROM parcels ORDER BY id", prefetch=7)
            return [row["id"] async for row in cursor]

    assert run_with_pool(copy_and_fetch) == list(range(1, 101))


def test_timeout_cancels_the_statement(run_with_pool):
    async def sleep_then_select(pool):
        async with pool.acquire() as connection:
            statement = await connection.prepare("SELECT pg_sleep(600)")
            with pytest.raises(asyncio.TimeoutError):
                await statement.fetch(timeout=1)
            return await connection.fetchval("SELECT name FROM depots")

    assert run_with_pool(sleep_then_select) == "north"


def test_enum_values_round_trip(run_with_pool):
    async def check_values(pool):
        await pool.execute("CREATE TYPE size AS ENUM ('small', 'large')")
        row = await pool.fetchrow(
            "SELECT greatest($1::size, 'small'), $2::size[]", "large", ["small", None])
        assert tuple(row) == ("large", ["small", None])
        await pool.execute("DROP TYPE size")

    run_with_pool(check_values)
