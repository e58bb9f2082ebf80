"""TXN7: nextval in the first statement of a pipeline collides with rows that are gone.

An autocommit pipeline is one REPEATABLE READ transaction. Its first statement has its snapshot, and
another session then commits TRUNCATE ... RESTART IDENTITY. nextval returns 1, the client fetches it
with a Flush, and inserts it into the empty table. ON CONFLICT DO NOTHING discards the row and the
pipeline succeeds; a plain INSERT gets 23505. Without a Flush, a query finds a row for the new id.
A transaction of only that nextval must not fail.

--control sends BEGIN first, and so gets 40001.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

NEXT_ID = "SELECT pg_sleep(2), nextval('scans_id_seq')"


def insert_fetched_id(connection: psycopg.Connection, clause: str = "") -> None:
    with connection.pipeline():
        ((_, scan_id),) = connection.execute(NEXT_ID).fetchall()
        connection.execute(f"INSERT INTO scans VALUES ({scan_id}, 'new') {clause}")
    connection.commit()


def insert_or_skip_fetched_id(connection: psycopg.Connection) -> None:
    insert_fetched_id(connection, "ON CONFLICT DO NOTHING")
    if (rows := connection.execute("SELECT label FROM scans").fetchall()) != [("new",)]:
        raise BugFound(f"expected the new row or 40001, actual {rows}")


def search_new_id(connection: psycopg.Connection) -> None:
    with connection.pipeline():
        connection.execute(NEXT_ID)
        cursor = connection.execute("SELECT label FROM scans WHERE id = currval('scans_id_seq')")
    if rows := cursor.fetchall():
        raise BugFound(f"expected no row with the new id or 40001, actual {rows}")


def take_single_id(connection: psycopg.Connection) -> None:
    connection.autocommit = True
    try:
        connection.execute(NEXT_ID)
    except psycopg.errors.SerializationFailure as error:
        raise BugFound("expected a value from a single nextval, actual 40001") from error


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        administrator = cluster.open_connection(1)
        failures = []
        for case in (insert_fetched_id, insert_or_skip_fetched_id, search_new_id, take_single_id):
            administrator.execute("DROP TABLE IF EXISTS scans")
            administrator.execute("CREATE TABLE scans (id serial PRIMARY KEY, label text)")
            administrator.execute("INSERT INTO scans (label) VALUES ('old')")
            connection = cluster.open_connection(
                0, autocommit=not options.control, options="-c quorate.read_consistency=strong")
            with concurrent.futures.ThreadPoolExecutor() as pool:
                result = pool.submit(case, connection)
                time.sleep(0.5)
                administrator.execute("TRUNCATE scans RESTART IDENTITY")
                is_late = result.done()
                error = result.exception()
            connection.close()
            if is_late:
                raise TriggerMissed(f"{case.__name__} has ended before the TRUNCATE")
            if error and not isinstance(error, psycopg.errors.SerializationFailure):
                failures.append(f"{case.__name__}: {error!r}")
        if failures:
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
