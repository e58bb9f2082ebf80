"""A schema change crashes every writer on which a pool executes a large prepared statement.

The connections of one writer thread share a PreparedStatement. PreparedStatement::get_current_plan
keeps a reference to the old plan while planning suspends the fiber (over 16 relations, or over
4,096 binder steps). Another connection replaces plan_ meanwhile, and the first one reads freed
memory. The writer dies, or the statement gets a false 0A000 "cached plan must not change result
type".

--control omits the schema changes.
"""
import argparse
import collections
import contextlib
import time

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus

from harness import BugFound, run_reproduction, start_cluster

WRITER_COUNT = 2
CONNECTIONS_PER_WRITER = 12
JOINED_TABLE_COUNT = 17
SCHEMA_CHANGE_COUNT = 30
QUERY = (
    "SELECT p0.address AS destination_address_line FROM parcels p0 "
    + " ".join(
        f"LEFT JOIN parcels p{index} ON p{index}.id = p{index - 1}.parent_id"
        for index in range(1, JOINED_TABLE_COUNT)
    )
    + " WHERE p0.id = $1"
)
LOST_CONNECTION = "lost connection"


def read_failure(connection: psycopg.Connection) -> str | None:
    """Reads the pending result, and returns None if it is the expected row."""
    results = list(iter(connection.pgconn.get_result, None))
    if not results:
        return LOST_CONNECTION
    result = results[0]
    if result.status == ExecStatus.TUPLES_OK:
        return None if result.ntuples == 1 and result.get_value(0, 0) == b"north" else "wrong rows"
    sqlstate = result.error_field(DiagnosticField.SQLSTATE)
    return (
        f"{sqlstate.decode()} {result.error_message.decode().strip()}"
        if sqlstate
        else LOST_CONNECTION
    )


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", WRITER_COUNT, "--writer-threads", 2) as cluster:
        administrator = cluster.open_connection()
        administrator.execute(
            "CREATE TABLE parcels (id integer PRIMARY KEY, parent_id integer, address text)"
        )
        administrator.execute("INSERT INTO parcels VALUES (1, NULL, 'north')")
        connections = [
            cluster.open_connection(writer_index)
            for writer_index in range(WRITER_COUNT)
            for _ in range(CONNECTIONS_PER_WRITER)
        ]
        for connection in connections:
            connection.pgconn.prepare(b"find_address", QUERY.encode())
        failures: list[str] = []
        change_count = 0
        while change_count < SCHEMA_CHANGE_COUNT and LOST_CONNECTION not in failures:
            change_count += 1
            if not options.control:
                administrator.execute(f"ALTER TABLE parcels ADD COLUMN note_{change_count} text")
            for connection in connections:
                with contextlib.suppress(psycopg.OperationalError):
                    connection.pgconn.send_query_prepared(b"find_address", [b"1"])
            failures += filter(None, map(read_failure, connections))
        time.sleep(1)
        dead_writers = [
            name
            for name, node in cluster.get_nodes().items()
            if node["role"] == "writer" and not node["pid"]
        ]
        if dead_writers or failures:
            raise BugFound(
                f"expected every execution to return one row; after {change_count} ADD COLUMN"
                f" statements, dead writers: {dead_writers}, errors:"
                f" {dict(collections.Counter(failures))}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
