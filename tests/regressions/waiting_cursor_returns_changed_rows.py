"""RD6, WAIT1: a locking cursor must skip the rows that its transaction has changed before the
fetch.

With quorate.on_conflict = wait, one session reads open invoices with a FOR UPDATE cursor, and with
a named portal. It pays each fetched invoice, and deletes or closes the other invoices of that
parcel. The cursor still returns those rows with their old values, so each parcel is paid twice.
PostgreSQL 15 pays each once.

With --control, the session has quorate.on_conflict = error.
"""
import argparse
import asyncio

import asyncpg
import psycopg
from harness import BugFound, run_reproduction, start_cluster
from psycopg.conninfo import conninfo_to_dict

SCHEMA = """
    DROP TABLE IF EXISTS invoices, payments;
    CREATE TABLE invoices (id int PRIMARY KEY, parcel int, is_open bool);
    CREATE TABLE payments (parcel int);
    INSERT INTO invoices VALUES (1, 10, true), (2, 10, true), (3, 20, true), (4, 20, true)"""
LOCKING_QUERY = "SELECT parcel FROM invoices WHERE is_open ORDER BY id FOR UPDATE"
CHANGES = ["DELETE FROM invoices WHERE parcel = {}",
           "UPDATE invoices SET is_open = false WHERE parcel = {}"]


def pay_with_cursor(dsn: str, setup: str, change: str) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute(setup)
        connection.execute(f"BEGIN; DECLARE open_invoices CURSOR FOR {LOCKING_QUERY}")
        while row := connection.execute("FETCH open_invoices").fetchone():
            connection.execute(f"INSERT INTO payments VALUES ({row[0]}); {change.format(row[0])}")
        connection.execute("COMMIT")


def pay_with_portal(dsn: str, setup: str, change: str) -> None:
    async def pay_invoices() -> None:
        parameters = conninfo_to_dict(dsn)
        client = await asyncpg.connect(
            host=parameters["host"], port=int(parameters["port"]), user=parameters["user"],
            password=parameters.get("password"), database=parameters["dbname"])
        await client.execute(setup)
        async with client.transaction():
            async for parcel, in client.cursor(LOCKING_QUERY, prefetch=1):
                await client.execute(
                    f"INSERT INTO payments VALUES ({parcel}); {change.format(parcel)}")
        await client.close()
    asyncio.run(pay_invoices())


def check_payments(dsn: str, setup: str) -> None:
    failures = []
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as connection:
        for pay_invoices in (pay_with_cursor, pay_with_portal):
            for change in CHANGES:
                connection.execute(SCHEMA)
                pay_invoices(dsn, setup, change)
                parcels = sorted(row[0] for row in connection.execute("TABLE payments"))
                if parcels != [10, 20]:
                    failures.append(f"{pay_invoices.__name__}, {change.split()[0]}: "
                                    f"expected payments [10, 20], got {parcels}")
    if failures:
        raise BugFound("; ".join(failures))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        policy = "error" if options.control else "wait"
        check_payments(cluster.dsns[0], f"SET quorate.on_conflict = {policy}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
