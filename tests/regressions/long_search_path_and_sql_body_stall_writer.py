"""A role without privileges stalls the SQL thread by a search_path or a function body (LIM9).

The script measures the longest SELECT 1 of another session. statement_timeout is 1 s.

--control makes both short, and repeats them for as long, which shows the noise of the machine.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

MAX_DELAY_SECONDS = 1.5


def make_cases(is_small: bool) -> dict[str, str]:
    name_count, statement_count = (3, 3) if is_small else (30_000_000, 400_000)
    return {
        "search_path":
            f"SELECT set_config('search_path', repeat('a,', {name_count}) || 'b', false) > '';"
            " SELECT FROM pg_class LIMIT 1",
        "body": "CREATE OR REPLACE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql"
                f" AS '{'SELECT 1;' * statement_count}'",
    }


def measure_delay(cluster: Cluster, statement: str) -> float:
    depot = cluster.open_connection(user="depot", password="depot")
    observer = cluster.open_connection()
    deadline = time.monotonic() + 2

    def run_statement() -> None:
        depot.execute("SET statement_timeout = '1s'")
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.Error):
                depot.execute(statement)
        depot.close()

    thread = threading.Thread(target=run_statement, daemon=True)
    thread.start()
    delay = 0.0
    while thread.is_alive():
        start_time = time.monotonic()
        with contextlib.suppress(psycopg.Error):
            observer.execute("SELECT 1")
        delay = max(delay, time.monotonic() - start_time)
        time.sleep(0.02)
    return round(delay, 2)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE USER depot PASSWORD 'depot'")
        delays = {name: measure_delay(cluster, statement)
                  for name, statement in make_cases(options.control).items()}
        if max(delays.values()) > MAX_DELAY_SECONDS:
            raise BugFound(f"expected delays below {MAX_DELAY_SECONDS} s, actual {delays}")


run_reproduction(reproduce_bug)
