"""A table rotation repeats ids if it saves nextval(old) with CREATE TABLE AS or INSERT.

The value comes from an outdated cached range, and the commit does not check it. No transactions
overlap. Expected: distinct ids, as in PostgreSQL, or 40001. --control uses a plain SELECT.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CREATE_TABLE = "CREATE TABLE events (id bigserial PRIMARY KEY)"
INSERT = "INSERT INTO events SELECT FROM generate_series(1, %s) RETURNING id"
RENAME = "ALTER TABLE events RENAME TO old_events"
NEXTVAL = "SELECT nextval('events_id_seq') AS id"
VARIANTS = {
    "CREATE TABLE AS before RENAME": [f"CREATE TABLE boundary AS {NEXTVAL}", RENAME],
    "CREATE TABLE AS after RENAME": [RENAME, f"CREATE TABLE boundary AS {NEXTVAL}"],
    "INSERT": ["CREATE TABLE boundary (id bigint)", f"INSERT INTO boundary {NEXTVAL}", RENAME],
}


def rotate_table(connection: psycopg.Connection, statements: list[str], is_control: bool) -> None:
    for _ in range(5):
        with contextlib.suppress(psycopg.errors.SerializationFailure), connection.transaction():
            for statement in statements:
                if is_control and NEXTVAL in statement:
                    start_value = connection.execute(NEXTVAL).fetchone()[0]
                    statement = statement.replace(NEXTVAL, f"SELECT {start_value} AS id")
                connection.execute(statement)
            connection.execute(CREATE_TABLE)
            connection.execute(
                "SELECT setval(pg_get_serial_sequence('events', 'id'), id) FROM boundary"
            )
        if connection.execute("SELECT to_regclass('old_events')").fetchone()[0]:
            return
    raise RuntimeError("no attempt committed")


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 4) as cluster:
        migration, client = cluster.open_connection(0), cluster.open_connection(1)
        for name, statements in VARIANTS.items():
            migration.execute(CREATE_TABLE)
            old_ids = set(migration.execute(INSERT, [20])) | set(client.execute(INSERT, [50]))
            rotate_table(migration, statements, options.control)
            if repeated_ids := old_ids.intersection(client.execute(INSERT, [100])):
                failures.append(f"{len(repeated_ids)} repeated with {name}")
            migration.execute("DROP TABLE events, old_events, boundary")
    if failures:
        raise BugFound(f"expected distinct ids, actual {'; '.join(failures)}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
