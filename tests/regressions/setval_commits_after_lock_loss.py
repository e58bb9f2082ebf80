"""A setval takes effect after its session has lost an advisory lock, and defaults repeat ids.

The holder of an exclusive advisory lock reads max(id). Its writer is paused until its epoch ends,
and another session gets the lock and inserts. The holder's statement then continues with a setval
to the old max(id), which must not commit in the next epoch. --control omits the setval.
"""
import argparse
import os
import signal
import time
from typing import Any

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

INSERT = "INSERT INTO parcels DEFAULT VALUES"
PAUSE_COUNT = 4


def connect_writer(cluster: Cluster) -> psycopg.Connection[Any]:
    """Connects to the first writer, which refuses connections between two epochs."""
    deadline = time.monotonic() + 60
    while True:
        try:
            return cluster.open_connection(0)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        inserter = cluster.open_connection(1)
        inserter.execute(f"CREATE TABLE parcels (id bigserial); {INSERT}")
        writer_pid = cluster.get_nodes()["writer-1"]["pid"]
        for pause_index in range(PAUSE_COUNT):
            holder = connect_writer(cluster)
            holder.execute("SELECT pg_advisory_lock(1)")
            [max_id] = holder.execute("SELECT max(id) FROM parcels").fetchone()
            call = "1" if options.control else f"setval('parcels_id_seq', {max_id})"
            holder.pgconn.send_query(f"SELECT pg_sleep(0.3), {call}".encode())
            time.sleep(0.1)
            os.kill(writer_pid, signal.SIGSTOP)
            inserter.execute("SELECT pg_advisory_lock(1)")
            inserter.execute(INSERT)
            os.kill(writer_pid, signal.SIGCONT)
            result = holder.pgconn.get_result()
            holder.close()
            # The next commit of that writer follows a setval that is still in progress.
            connect_writer(cluster).execute(INSERT)
            inserter.execute(INSERT)
            inserter.execute("SELECT pg_advisory_unlock(1)")
            inserter.execute("SET quorate.read_consistency = strong")
            ids = [row[0] for row in inserter.execute("SELECT id FROM parcels ORDER BY id")]
            if len(set(ids)) != len(ids):
                raise BugFound(
                    f"expected distinct ids, got {ids} at {pause_index=}; "
                    f"the error of setval was {result.error_message!r}"
                )


run_reproduction(reproduce_bug)
