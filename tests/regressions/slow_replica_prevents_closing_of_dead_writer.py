"""P4, DUR24, LCK6, F3: the epoch of a killed writer is never closed, so its rows and locks stay
blocked.

Trigger: one zone's storage nodes are down, and one of the four others answers 0.6 s late. A writer
is killed during a commit, while another of its sessions holds an advisory lock. Each election of a
closing replica times out after 0.5 s, and starts again with the same timeout.

The control delays the replica by 50 ms.
"""
import concurrent.futures
import os
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

TIMEOUT_SECONDS = 30


def retry_statement(connection, statement):
    """Returns the seconds until statement succeeded, or a description of its failures."""
    start_time, sqlstates = time.monotonic(), []
    while (remaining_seconds := start_time + TIMEOUT_SECONDS - time.monotonic()) > 0.1:
        connection.execute(f"SET statement_timeout = {int(remaining_seconds * 1000)}")
        try:
            connection.execute(statement)
            return time.monotonic() - start_time
        except psycopg.Error as error:
            sqlstates.append(error.sqlstate)
    return f"`{statement}` did not succeed in {TIMEOUT_SECONDS} s ({sorted(set(sqlstates))})"


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2) as cluster:
        nodes = cluster.get_nodes()
        holder, updater = cluster.open_connection(0), cluster.open_connection(0)
        survivors = [cluster.open_connection(1) for _ in range(3)]
        updater.execute(
            """CREATE TABLE counters (id int PRIMARY KEY, total int);
              INSERT INTO counters VALUES (1, 0);
            CREATE TABLE unrelated (id int PRIMARY KEY)"""
        )
        updater.execute("UPDATE counters SET total = total + 1")
        holder.execute("SELECT pg_advisory_lock(1)")
        zone = [
            name for name, node in nodes.items() if node["zone"] == "c" and node["role"] != "writer"
        ]
        cluster.signal_nodes(signal.SIGKILL, *zone)
        cluster.run_cli(
            "cluster", "fault", "delay", "storage-1", "--ms", 50 if options.control else 600
        )
        time.sleep(2)
        updater.pgconn.send_query(b"UPDATE counters SET total = total + 1")
        time.sleep(0.1)
        os.kill(nodes["writer-1"]["pid"], signal.SIGKILL)
        statements = [
            "UPDATE counters SET total = total + 1",
            "SELECT pg_advisory_lock(1)",
            "INSERT INTO unrelated VALUES (1)",
        ]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            outcomes = list(pool.map(retry_statement, survivors, statements))
        print(dict(zip(statements, outcomes)))
        if isinstance(outcomes[-1], str):
            raise RuntimeError(f"the surviving writer has no quorum: {outcomes[-1]}")
        if failures := [outcome for outcome in outcomes if isinstance(outcome, str)]:
            raise BugFound(
                "expected the surviving writer to commit within about 5 s of the crash; actual: "
                + "; ".join(failures)
                + f", while an unrelated insert took {outcomes[-1]:.1f} s"
            )


run_reproduction(reproduce_bug)
