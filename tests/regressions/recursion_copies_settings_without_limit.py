"""A recursive routine copies all settings at each level, outside the memory limits (LIM4, LIM17).

A role without privileges sets one custom setting of 20 MB. Each level of a function with a SET
clause, or with an EXCEPTION block and a set_config, keeps a copy of it. 400 levels need 8 GB.
The script kills the writer when it has grown by MAX_GROWTH_MIB. Any error before that is fine.

--control gives the setting 20 bytes.
"""
import argparse
import contextlib
import os
import signal
import threading

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.memory import get_memory_mib

MAX_GROWTH_MIB = 2500
RECURSION = "IF n > 0 THEN PERFORM pg_temp.descend(n - 1); END IF;"
DEFINITION_BY_CASE = {
    "clause": f"SET work_mem = '64MB' AS $$BEGIN {RECURSION} END$$",
    "handler": f"AS $$BEGIN PERFORM set_config('app.level', n::text, true); {RECURSION}"
               " EXCEPTION WHEN division_by_zero THEN NULL; END$$",
}


def measure_growth_mib(cluster: Cluster, definition: str, byte_count: int) -> int:
    process_id = cluster.get_nodes()["writer-1"]["pid"]
    depot = cluster.open_connection(user="depot", password="depot")
    initial_mib = get_memory_mib(process_id, "VmRSS")
    depot.execute(
        f"CREATE FUNCTION pg_temp.descend(n int) RETURNS void LANGUAGE plpgsql {definition}")

    def run_statements() -> None:
        with contextlib.suppress(psycopg.Error):
            depot.execute(f"SELECT set_config('app.text', repeat('x', {byte_count}), false) > ''")
            depot.execute("SELECT pg_temp.descend(400)")

    def get_growth_mib() -> int:
        return get_memory_mib(process_id, "VmHWM") - initial_mib

    thread = threading.Thread(target=run_statements, daemon=True)
    thread.start()
    wait_until(lambda: not thread.is_alive() or get_growth_mib() > MAX_GROWTH_MIB, 40)
    growth_mib = get_growth_mib()
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not cluster.get_nodes()["writer-1"]["pid"], 10)
    cluster.start_nodes()
    return growth_mib


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE USER depot PASSWORD 'depot'")
        byte_count = 20 if options.control else 20_000_000
        growth_by_case = {name: measure_growth_mib(cluster, definition, byte_count)
                          for name, definition in DEFINITION_BY_CASE.items()}
        if max(growth_by_case.values()) > MAX_GROWTH_MIB:
            raise BugFound(f"expected an error before {MAX_GROWTH_MIB} MiB,"
                           f" actual growth in MiB when the script stopped: {growth_by_case}")


run_reproduction(reproduce_bug)
