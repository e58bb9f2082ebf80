"""After a full restart, autocommit updates use all 100 retries in 0.2 s and get 40001.

Each of three writers has two clients. --control omits the restart.

Depends on timing.
"""
import argparse
import signal
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

RESTART_COUNT = 16


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3, "--writer-threads", 2) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE counters (id int PRIMARY KEY, total int);"
            "INSERT INTO counters VALUES (1, 0)"
        )
        failures: list[str] = []
        is_finished = threading.Event()

        def run_updates(writer_index: int) -> None:
            while not is_finished.is_set():
                try:
                    with cluster.open_connection(writer_index) as connection:
                        while not is_finished.wait(0.002):
                            start_time = time.monotonic()
                            connection.execute("UPDATE counters SET total = total + 1")
                except psycopg.errors.SerializationFailure as error:
                    duration = time.monotonic() - start_time
                    failures.append(f"{error.diag.message_primary} after {duration:.2f} s")
                except psycopg.Error:
                    time.sleep(0.01)

        for writer_index in (0, 1, 2) * 2:
            threading.Thread(target=run_updates, args=(writer_index,), daemon=True).start()
        for _ in range(RESTART_COUNT):
            time.sleep(0.5)
            if failures:
                break
            if not options.control:
                cluster.signal_nodes(signal.SIGKILL)
                time.sleep(0.3)
                cluster.run_cli("cluster", "start")
        time.sleep(0.5)
        is_finished.set()
        if failures:
            raise BugFound(f"expected no 40001, got {len(failures)}; the first: {failures[0]}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
