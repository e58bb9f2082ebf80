"""With waiting, the victim of a deadlock of advisory locks gets 40001 instead of 40P01.

Two sessions each hold one advisory lock, and request the other in a query that reads a row FOR
UPDATE. They first wait for a third session, which has updated those rows and commits. All sessions
have quorate.on_conflict = wait and READ COMMITTED.

--control rolls the update back.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def lock_depot(connection: psycopg.Connection, depot_id: int) -> str | None:
    try:
        connection.execute(
            f"SELECT pg_advisory_xact_lock(id) FROM depots WHERE id = {depot_id} FOR UPDATE"
        )
    except psycopg.OperationalError as error:
        return error.sqlstate
    finally:
        connection.execute("ROLLBACK")
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        *lockers, updater = (
            cluster.open_connection(index % 2, options="-c quorate.on_conflict=wait")
            for index in range(3)
        )
        updater.execute("CREATE TABLE depots (id int PRIMARY KEY, parcel_count int)")
        updater.execute("INSERT INTO depots VALUES (0, 0), (1, 0)")
        for index, connection in enumerate(lockers):
            connection.execute("BEGIN")
            connection.execute(f"SELECT pg_advisory_xact_lock({index})")
        updater.execute("BEGIN")
        updater.execute("UPDATE depots SET parcel_count = parcel_count + 1")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            results = executor.map(lock_depot, lockers, [1, 0])
            time.sleep(0.3)
            updater.execute("ROLLBACK" if options.control else "COMMIT")
            sqlstates = [sqlstate for sqlstate in results if sqlstate]
        if sqlstates != ["40P01"]:
            raise BugFound(f"expected the errors ['40P01'], actual {sqlstates}")


run_reproduction(reproduce_bug)
