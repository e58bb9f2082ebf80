"""TXN3: a one-shot RESTART and setval(max(id)) hangs on a busy table of over 32,768 leaves.

--control uses short rows, so the table is locked instead of frozen.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def insert_rows(connection: psycopg.Connection, commit_times: list[float]) -> None:
    with contextlib.suppress(psycopg.Error):
        while True:
            connection.execute("INSERT INTO t (n) VALUES (1)")
            commit_times.append(time.monotonic())
            time.sleep(0.002)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 2, "--cache-mb", 128
    ) as cluster:
        migrator = cluster.open_connection()
        migrator.execute("CREATE TABLE t (id serial, n int, pad text); CREATE INDEX ON t (id)")
        padding = f"repeat('x', {1 if options.control else 1700})"
        for _ in range(8):
            migrator.execute(f"INSERT INTO t (n, pad) SELECT generate_series(1, 20000), {padding}")
        commit_times: list[float] = []
        for index in range(4):
            arguments = (cluster.open_connection(index % 2), commit_times)
            threading.Thread(target=insert_rows, args=arguments, daemon=True).start()
        migrator.execute("SET statement_timeout = '12s'")
        time.sleep(0.3)
        for index in range(4):
            commit_times.clear()
            try:
                migrator.execute(
                    "ALTER SEQUENCE t_id_seq RESTART; SELECT setval('t_id_seq', max(id)) FROM t"
                )
            except psycopg.errors.QueryCanceled:
                raise BugFound(f"migration {index} timed out beside {len(commit_times)} inserts")
            time.sleep(0.05)


run_reproduction(reproduce_bug)
