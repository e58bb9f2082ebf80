"""The names of rolled-back custom settings stay in memory without any limit (LIM4, LIM17).

docs/plpgsql.md limits the settings of a session to 512 MiB. A role without privileges sets names of
10 MB in blocks that fail. The script kills the writer when it has grown by MAX_GROWTH_MIB, above
writer_work_mem_mb (2,048). Any error before that is acceptable.

--control uses the same name each time.
"""
import argparse
import contextlib
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.memory import get_memory_mib

MAX_GROWTH_MIB = 2500
PROGRAM = """
    DO $$BEGIN FOR i IN 1..200 LOOP
      BEGIN
        PERFORM set_config('app.n' || {} || repeat('x', 10000000), '1', true);
        RAISE EXCEPTION 'undo the assignment';
      EXCEPTION WHEN raise_exception THEN NULL;
      END;
    END LOOP; END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE USER depot PASSWORD 'depot'")
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        depot = cluster.open_connection(user="depot", password="depot")
        initial_mib = get_memory_mib(process_id, "VmRSS")

        def run_program() -> None:
            with contextlib.suppress(psycopg.Error):
                depot.execute(PROGRAM.format(0 if options.control else "i"))

        def get_growth_mib() -> int:
            return get_memory_mib(process_id, "VmHWM") - initial_mib

        thread = threading.Thread(target=run_program, daemon=True)
        thread.start()
        wait_until(lambda: not thread.is_alive() or get_growth_mib() > MAX_GROWTH_MIB, 60)
        if (growth_mib := get_growth_mib()) > MAX_GROWTH_MIB:
            raise BugFound(f"expected 53200 before {MAX_GROWTH_MIB} MiB, actual {growth_mib} MiB")


run_reproduction(reproduce_bug)
