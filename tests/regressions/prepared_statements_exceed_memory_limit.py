"""The prepared statements of one role's session exhaust a writer's memory (LIM4, LIM17).

The script stops when the writer has grown by MAX_GROWTH_MIB, above writer_work_mem_mb (2,048). An
error before that is acceptable.

--control deallocates each statement.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from support.memory import get_memory_mib

MAX_GROWTH_MIB = 2500
STATEMENT_COUNT = 200
LITERAL_BYTES = 16 << 20


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE USER depot PASSWORD 'depot'")
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        depot = cluster.open_connection(user="depot", password="depot")
        initial_mib = get_memory_mib(process_id, "VmRSS")
        for index in range(STATEMENT_COUNT):
            try:
                depot.execute(f"PREPARE label_{index} AS SELECT '{'x' * LITERAL_BYTES}'")
            except (psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded):
                return
            if options.control:
                depot.execute("DEALLOCATE ALL")
            if (growth_mib := get_memory_mib(process_id, "VmRSS") - initial_mib) > MAX_GROWTH_MIB:
                raise BugFound(f"expected 53200 before {MAX_GROWTH_MIB} MiB, actual {growth_mib}")


run_reproduction(reproduce_bug)
