"""LIM24, LIM1: a DELETE of rows that its transaction has loaded keeps all their pages in memory.

Trigger: one transaction loads ROW_COUNT rows of 1 KB, and deletes every seventh. An erasure never
spills, so each new leaf returns to the write buffer and stays. With ROW_COUNT=2200000, the leaves
also exceed the limit on existing pages, and the DELETE fails with 54000.

The control updates the same rows instead.
"""
import os
from pathlib import Path

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = int(os.environ.get("ROW_COUNT", 600_000))
MAX_GROWTH_MIB = 250


def get_peak_memory_mib(process_id):
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1, "--cache-mb", 32) as cluster:
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY, status int, label text)")
        connection.execute("BEGIN")
        connection.execute(
            "INSERT INTO parcels SELECT n, 0, repeat('x', 1000) FROM generate_series(1,"
            f" {ROW_COUNT}) n"
        )
        initial_mib, failures = get_peak_memory_mib(process_id), []
        command = "UPDATE parcels SET status = 1" if options.control else "DELETE FROM parcels"
        try:
            connection.execute(f"{command} WHERE id % 7 = 3")
            connection.execute("COMMIT")
        except psycopg.errors.ProgramLimitExceeded as error:
            failures.append(f"54000 {error.diag.message_primary}")
        growth_mib = get_peak_memory_mib(process_id) - initial_mib
        print(f"peak memory: {initial_mib} MiB after the load, then {growth_mib} MiB more")
        if growth_mib > MAX_GROWTH_MIB:
            failures.append(f"the writer's peak memory grew by {growth_mib} MiB")
        if failures:
            raise BugFound("expected a commit with little memory; actual: " + "; ".join(failures))


run_reproduction(reproduce_bug)
