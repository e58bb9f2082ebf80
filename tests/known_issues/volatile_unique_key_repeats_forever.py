"""WAIT1, WAIT14: without any other session, a one-row COPY or INSERT never ends.

The session has quorate.on_conflict = wait. A one-shot transaction is executed again until it has
the turn of each key that it inserts, and only READ COMMITTED statements other than COPY have a
limit.

Trigger: a unique key has a default that differs in each execution: gen_random_bytes or
clock_timestamp(). The control uses gen_random_uuid() and now(), which a re-execution repeats.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE EXTENSION IF NOT EXISTS pgcrypto;
CREATE TABLE api_keys (id bigserial PRIMARY KEY, owner int, token text UNIQUE DEFAULT {});
CREATE TABLE readings (owner int, read_at timestamptz DEFAULT {}, PRIMARY KEY (owner, read_at))
"""


def insert_row(cluster: Cluster, table: str, method: str) -> str | None:
    """Returns the SQLSTATE of a failure."""
    with cluster.open_connection(options="-c quorate.on_conflict=wait") as connection:
        connection.execute("SET statement_timeout = '5s'")
        try:
            if method == "COPY":
                with connection.cursor().copy(f"COPY {table} (owner) FROM STDIN") as copy:
                    copy.write("1\n")
            else:
                connection.execute(f"SET default_transaction_isolation = '{method}'")
                connection.execute(f"INSERT INTO {table} (owner) VALUES (1)")
        except psycopg.Error as error:
            return error.sqlstate
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    defaults = (
        ("gen_random_uuid()", "now()")
        if options.control
        else ("encode(gen_random_bytes(16), 'hex')", "clock_timestamp()")
    )
    with start_cluster(options, "--writers", 1) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA.format(*defaults))
        failures = {
            (table, method): sqlstate
            for table in ("api_keys", "readings")
            for method in ("COPY", "repeatable read", "serializable")
            if (sqlstate := insert_row(cluster, table, method))
        }
    if failures:
        raise BugFound(f"expected each insert to end within 5 s, actual errors {failures}")


run_reproduction(reproduce_bug)
