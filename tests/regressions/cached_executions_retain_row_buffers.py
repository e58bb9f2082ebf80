"""LIM4, LIM9: each cached write statement retains twice its largest row after its client left.

The statements differ only in a request id in a comment, and each writes a 2 MiB parameter.
With --control, all of them have the same text.
"""
import argparse
from pathlib import Path

from harness import BugFound, run_reproduction, start_cluster, wait_until

STATEMENT_COUNT = 400
DOCUMENT = bytes(2 << 20)
MAX_GROWTH_MIB = 600


def get_memory_mib(process_id: int, field_name: str) -> int:
    """Reads field_name, VmRSS or VmHWM, of the process."""
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split(f"{field_name}:")[1].split()[0]) // 1024


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        process_id = cluster.get_nodes()["writer-1"]["pid"]
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE labels (id int PRIMARY KEY, document bytea)")
            initial_mib = get_memory_mib(process_id, "VmRSS")
            for index in range(STATEMENT_COUNT):
                comment = f"/* request_id={0 if options.control else index} */"
                # The rollback only saves disk space.
                with connection.transaction(force_rollback=True):
                    connection.execute(f"INSERT INTO labels VALUES (%s, %s) {comment}",
                                       (index, DOCUMENT))

        def get_growth_mib() -> int:
            return get_memory_mib(process_id, "VmRSS") - initial_mib

        is_released = wait_until(lambda: get_growth_mib() <= MAX_GROWTH_MIB, 20)
        print(f"the idle writer grew by {get_growth_mib()} MiB")
        if not is_released:
            raise BugFound(f"expected at most {MAX_GROWTH_MIB} MiB of growth 20 s after the "
                           f"only client disconnected, actual {get_growth_mib()} MiB")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
