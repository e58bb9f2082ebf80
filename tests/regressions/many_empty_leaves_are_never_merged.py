"""docs/architecture.md, "A transaction": the leaves that a large DELETE has emptied were never
merged.

Trigger: a DELETE empties 70,000 leaves, and its writer stops before it has merged them. Scans are
meant to request those merges again, but they did not if they passed more than 65,536 empty leaves.
A table of 10 rows then kept its 578 MB, and min(id) read all of it each time.

In the control, the writer keeps running.
Depends on timing.
"""
import signal
import time

from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

DELETED_ROW_COUNT = 210_000
TIMEOUT_SECONDS = 45


def get_table_size(connection):
    return connection.execute("SELECT pg_relation_size('scans')").fetchone()[0]


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2, "--cache-mb", 1024) as cluster:
        deleter, reader = cluster.open_connection(0), cluster.open_connection(1)
        deleter.execute("CREATE TABLE scans (id int PRIMARY KEY, label text)")
        deleter.execute(
            "INSERT INTO scans SELECT n, repeat('x', 2500)"
            f" FROM generate_series(1, {DELETED_ROW_COUNT + 10}) n"
        )
        deleter.execute(f"DELETE FROM scans WHERE id <= {DELETED_ROW_COUNT}")
        initial_size = get_table_size(deleter)
        if not options.control:
            cluster.signal_nodes(signal.SIGTERM, "writer-1")
        time.sleep(2)

        deadline = time.monotonic() + TIMEOUT_SECONDS
        scan_count = 0
        while time.monotonic() < deadline:
            reader.execute("SELECT min(id) FROM scans")
            scan_count += 1
            if get_table_size(reader) < 0.98 * initial_size:
                return
        if scan_count < 128:
            raise TriggerMissed(f"only {scan_count} scans have run, and a merge needs 64")
        raise BugFound(
            f"expected the table to shrink from {initial_size} bytes; actual: "
            f"{get_table_size(reader)} bytes after {scan_count} scans in {TIMEOUT_SECONDS} s"
        )


run_reproduction(reproduce_bug)
