"""A one-shot transaction that times out sends a row that an aborted transaction wrote (a dirty
read).

A one-shot transaction reads the undecided attempts of its writer. If a later statement of it then
fails with 57014, and such an attempt aborts, the runner decides to restart it, and the restart
fails with the same 57014. Batch::execute_one_shot takes that for the failure of the statement, and
sends the earlier results.

Three storage nodes are paused for half a second, so that the first transaction is undecided until
its own statement_timeout aborts it. --control gives the reader no statement_timeout.
"""
import argparse
import os
import signal
import time

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus

from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 5
READER_QUERY = (
    b"UPDATE accounts SET visit_count = visit_count + 1 RETURNING cents; SELECT pg_sleep(0.4)"
)


def read_results(connection: psycopg.Connection) -> list[str]:
    """Returns the first value, the SQLSTATE or the tag of each pending result."""
    values = []
    for result in iter(connection.pgconn.get_result, None):
        if result.status == ExecStatus.TUPLES_OK:
            values.append(result.get_value(0, 0).decode())
        else:
            values.append(
                (result.error_field(DiagnosticField.SQLSTATE) or result.command_status).decode()
            )
    return values


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        administrator = cluster.open_connection()
        administrator.execute(
            "CREATE TABLE accounts (id integer PRIMARY KEY, cents integer, visit_count integer)"
        )
        administrator.execute("INSERT INTO accounts VALUES (1, 100, 0)")
        updater = cluster.open_connection(options="-c statement_timeout=100ms")
        reader = cluster.open_connection(
            options=f"-c statement_timeout={0 if options.control else 300}"
        )
        process_ids = [cluster.get_nodes()[f"storage-{number}"]["pid"] for number in (1, 2, 3)]
        abort_count = 0
        for _ in range(ROUND_COUNT):
            administrator.execute("UPDATE accounts SET cents = 100")
            time.sleep(1)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.02)
            updater.pgconn.send_query(b"UPDATE accounts SET cents = 999999")
            time.sleep(0.03)
            reader.pgconn.send_query(READER_QUERY)
            time.sleep(0.45)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
            updater_results, reader_results = read_results(updater), read_results(reader)
            (stored_cents,) = administrator.execute("SELECT cents FROM accounts").fetchone()
            if updater_results != ["57014"]:
                continue
            abort_count += 1
            if "999999" in reader_results:
                raise BugFound(
                    "expected no client to see cents=999999, whose UPDATE failed with 57014, but"
                    f" the reader received {reader_results}; the table has cents={stored_cents}"
                )
        if abort_count == 0:
            raise RuntimeError("the UPDATE never failed with 57014")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
