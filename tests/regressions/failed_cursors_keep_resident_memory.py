"""WITH HOLD cursors must not leave the writer far above writer_work_mem_mb.

With --control, the cursors are declared inside a transaction without WITH HOLD, and stream.
"""
import argparse
import re

from harness import BugFound, run_reproduction, start_cluster
from support.memory import get_memory_mib

CONNECTION_COUNT = 12
QUERY = "SELECT id, repeat('x', 1000) || id FROM generate_series(1, 300000) id"
WRITER_WORK_MEM_MB = 256
MAX_GROWTH_MIB = 2 * WRITER_WORK_MEM_MB


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 6, "--cache-mb", 64) as cluster:
        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        text = re.sub(r"(?m)^writer_work_mem_mb.*", "", cluster_file.read_text())
        cluster_file.write_text(f"writer_work_mem_mb = {WRITER_WORK_MEM_MB}\n{text}")
        cluster.start_nodes()
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        connections = [cluster.open_connection() for _ in range(CONNECTION_COUNT)]
        initial_mib = get_memory_mib(process_id, "VmRSS")
        for connection in connections:
            connection.execute(
                f"BEGIN; DECLARE export CURSOR FOR {QUERY}"
                if options.control
                else f"DECLARE export CURSOR WITH HOLD FOR {QUERY}"
            )
            connection.execute("FETCH 100 FROM export")
        growth_mib = get_memory_mib(process_id, "VmRSS") - initial_mib
        if growth_mib > MAX_GROWTH_MIB:
            raise BugFound(f"expected at most {MAX_GROWTH_MIB} MiB of growth, actual {growth_mib}")


run_reproduction(reproduce_bug)
