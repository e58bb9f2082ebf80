"""A writer started every transaction, however long its request had waited for the CPU.

Bursts of inserts exceed a writer_queue_timeout_ms of 1. Each must commit, or get 57P03 and write
nothing, and a transaction that has started must not be refused. --control keeps the default
timeout, at which nothing may be refused.
"""
import argparse

from psycopg import pq

from harness import BugFound, run_reproduction, start_cluster

CONNECTION_COUNT = 100
BURST_COUNT = 20
INSERT = b"INSERT INTO parcels SELECT sum(number) FROM generate_series(1, 2000) number"


def read_sqlstate(connection: pq.abc.PGconn) -> bytes | None:
    sqlstate = None
    while (result := connection.get_result()) is not None:
        sqlstate = sqlstate or result.error_field(pq.DiagnosticField.SQLSTATE)
        assert sqlstate is None or b"overloaded" in result.error_message, result.error_message
    return sqlstate


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        if not options.control:
            cluster.run_cli("cluster", "stop")
            path = cluster.data_directory / "cluster.toml"
            path.write_text("writer_queue_timeout_ms = 1\n" + path.read_text())
            cluster.start_nodes()
        connections = [cluster.open_connection() for _ in range(CONNECTION_COUNT)]
        connections[0].execute("CREATE TABLE parcels (weight bigint)")
        block = connections[-1]
        block.execute("BEGIN")
        block.execute(INSERT)
        sqlstates = []
        for _ in range(BURST_COUNT):
            for connection in connections:
                connection.pgconn.send_query(INSERT)
            sqlstates += [read_sqlstate(connection.pgconn) for connection in connections]
            assert sqlstates[-1] is None, "a statement of an open transaction was refused"
        block.execute("COMMIT")
        row_count = block.execute("SELECT count(*) FROM parcels").fetchall()[0][0]
        assert row_count == sqlstates.count(None) + 1, row_count
        expected_sqlstates = {None} if options.control else {None, b"57P03"}
        if set(sqlstates) != expected_sqlstates:
            raise BugFound(f"expected SQLSTATEs {expected_sqlstates}, got {set(sqlstates)}")


run_reproduction(reproduce_bug)
