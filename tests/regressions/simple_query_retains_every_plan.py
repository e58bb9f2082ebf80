"""A simple query must not retain the plan and operators of each finished statement.

With --control, the same statements are sent in 100 messages of one transaction.
"""
import argparse
from pathlib import Path

import psycopg

from harness import BugFound, run_reproduction, start_cluster

STATEMENT_COUNT = 100_000
# The plans would take about 330 MiB.
MAX_GROWTH_MIB = 250


def get_memory_mib(process_id: int, field_name: str) -> int:
    """Reads field_name, VmRSS or VmHWM, of the process."""
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split(f"{field_name}:")[1].split()[0]) // 1024


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        connection = cluster.open_connection()
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        connection.execute("CREATE TABLE scans (id int PRIMARY KEY, depot_id int, code text)")
        statements = [f"INSERT INTO scans VALUES({key},1,'x');" for key in range(STATEMENT_COUNT)]
        batch_size = 1000 if options.control else STATEMENT_COUNT
        initial_mib = get_memory_mib(process_id, "VmRSS")
        try:
            with connection.transaction(force_rollback=True):
                for start in range(0, STATEMENT_COUNT, batch_size):
                    connection.execute("".join(statements[start:start + batch_size]))
        except psycopg.OperationalError as error:
            if error.sqlstate not in ("53200", "54000", "54001"):
                raise
        growth_mib = get_memory_mib(process_id, "VmHWM") - initial_mib
        print(f"the writer grew by {growth_mib} MiB")
        if growth_mib > MAX_GROWTH_MIB:
            raise BugFound(f"expected at most {MAX_GROWTH_MIB} MiB of growth for "
                           f"{sum(map(len, statements))} bytes of SQL, actual {growth_mib} MiB")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
