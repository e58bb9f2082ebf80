"""Nested EXECUTE statements exhaust a writer's memory if each is a DO block (LIM4, LIM17).

The body of the DO is one token, so its syntax trees and plans are not charged. The script kills the
writer when it has grown by MAX_GROWTH_MIB, above writer_work_mem_mb (2,048). Any error before that
is acceptable.

--control executes the same query without the DO block, and gets 53200.
"""
import argparse
import contextlib
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.memory import get_memory_mib

MAX_GROWTH_MIB = 2500
FUNCTION = """
    CREATE FUNCTION pg_temp.descend(n int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
      IF n > 0 THEN
        EXECUTE format('{}', 'pg_temp.descend(' || n - 1 || ') FROM (VALUES '
          || repeat('(1),', 200000) || '(1)) AS list LIMIT 1');
      END IF;
    END$$"""
DO_BLOCK = "DO $body$BEGIN PERFORM %s; END$body$"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE USER depot PASSWORD 'depot'")
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        depot = cluster.open_connection(user="depot", password="depot")
        depot.execute(FUNCTION.format("SELECT %s" if options.control else DO_BLOCK))
        initial_mib = get_memory_mib(process_id, "VmRSS")

        def run_recursion() -> None:
            with contextlib.suppress(psycopg.Error):
                depot.execute("SELECT pg_temp.descend(100)")

        def get_growth_mib() -> int:
            return get_memory_mib(process_id, "VmHWM") - initial_mib

        thread = threading.Thread(target=run_recursion, daemon=True)
        thread.start()
        wait_until(lambda: not thread.is_alive() or get_growth_mib() > MAX_GROWTH_MIB, 60)
        if (growth_mib := get_growth_mib()) > MAX_GROWTH_MIB:
            raise BugFound(f"expected 53200 before {MAX_GROWTH_MIB} MiB, actual {growth_mib} MiB")


run_reproduction(reproduce_bug)
