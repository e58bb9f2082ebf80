"""After SIGTERM, a large commit with an unknown outcome is disconnected without 08007.

Three disks stall, so that the log entry of a 30 MB UPDATE cannot be chosen. The writer gets SIGTERM
1 s after COMMIT was sent.

Expected (docs/operations.md): the connection gets 57P01 or 08007 before it is closed.
--control updates one row, whose commit timeout of 5 s precedes the end of the shutdown.
"""
import argparse
import os
import signal
import time

from psycopg.pq import DiagnosticField

from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 30_000


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 128) as cluster:
        writer_pid = cluster.get_nodes()["writer-1"]["pid"]
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY, payload text)")
        connection.execute(
            "INSERT INTO parcels SELECT id, repeat('a', 1000) FROM generate_series(1,"
            f" {ROW_COUNT}) id"
        )
        time.sleep(2)
        connection.execute("BEGIN")
        last_id = 1 if options.control else ROW_COUNT
        connection.execute(f"UPDATE parcels SET payload = repeat('b', 1000) WHERE id <= {last_id}")
        cluster.run_cli("cluster", "fault", "stall-disk", "storage-1,storage-2,storage-3")
        # psycopg's execute() would replace a FATAL report with its own error for the closed socket.
        connection.pgconn.send_query(b"COMMIT")
        time.sleep(1)
        os.kill(writer_pid, signal.SIGTERM)
        result = connection.pgconn.get_result()
        sqlstate = result.error_field(DiagnosticField.SQLSTATE)
        if sqlstate not in (b"57P01", b"08007"):
            raise BugFound(
                f"expected 57P01 or 08007, got SQLSTATE {sqlstate}:"
                f" {result.error_message.splitlines()[:1]}"
            )
        print(f"COMMIT got {sqlstate.decode()}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
