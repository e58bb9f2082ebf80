"""FEED8: a one-shot migration of a published table waited for its own freeze, as did all writes.

The migration updates a busy row and adds a column to its table. It loses on that row, and the write
of its re-execution waits for the ordering freeze of the previous execution. Expected: it takes
milliseconds, as without a publication, which --control omits.
"""
import argparse
import threading
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster

MIGRATION_COUNT = 6
MAX_SECONDS = 1
UPDATE = "UPDATE counters SET total = total + 1 WHERE id = 1"


def update_counter(
    cluster: Cluster, writer_index: int, stop: threading.Event, durations: list[float]
) -> None:
    with cluster.open_connection(writer_index) as connection:
        while not stop.wait(0.002):
            start_time = time.monotonic()
            connection.execute(UPDATE)
            durations.append(time.monotonic() - start_time)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3, "--writer-threads", 1) as cluster:
        migrator = cluster.open_connection()
        migrator.execute("""CREATE TABLE counters (id int PRIMARY KEY, total int);
                            INSERT INTO counters VALUES (1, 0)""")
        if not options.control:
            migrator.execute("CREATE PUBLICATION warehouse FOR ALL TABLES")
        stop = threading.Event()
        update_durations: list[float] = []
        threads = [
            threading.Thread(
                target=update_counter, args=[cluster, index, stop, update_durations], daemon=True)
            for index in range(3)
        ]
        for thread in threads:
            thread.start()
        durations = []
        for index in range(MIGRATION_COUNT):
            time.sleep(0.2)
            start_time = time.monotonic()
            migrator.execute(f"BEGIN; {UPDATE}; ALTER TABLE counters ADD code_{index} int; COMMIT")
            durations.append(round(time.monotonic() - start_time, 1))
        stop.set()
        for thread in threads:
            thread.join()
    if sum(duration >= MAX_SECONDS for duration in durations) > MIGRATION_COUNT // 2:
        raise BugFound(f"expected migrations below {MAX_SECONDS} s, got {durations} s; "
                       f"the slowest other update took {max(update_durations):.1f} s")


run_reproduction(reproduce_bug)
