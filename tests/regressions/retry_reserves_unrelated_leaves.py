"""The retry of a long one-row update does not block writes to later leaves of its table.

--control lets the loser update the last row, whose leaf has no right sibling.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

UPDATE = "UPDATE hubs SET total = total + 1 WHERE id = {}"


def reproduce_bug(options: argparse.Namespace) -> None:
    contended_update = UPDATE.format(20000 if options.control else 1)
    with start_cluster(options, "--writers", 2) as cluster:
        loser, rival = cluster.open_connection(0), cluster.open_connection(1)
        loser.execute(
            "CREATE TABLE hubs (id int PRIMARY KEY, total int, note text);"
            "INSERT INTO hubs SELECT n, 0, repeat('x', 100) FROM generate_series(1, 20000) n")
        loser.execute(f"BEGIN; {contended_update}")
        time.sleep(3)
        rival.execute(contended_update)
        try:
            loser.execute("COMMIT")
            raise RuntimeError("expected 40001")
        except psycopg.errors.SerializationFailure:
            loser.execute(f"BEGIN; {contended_update}")
        start_time = time.monotonic()
        rival.execute(UPDATE.format(15000))
        if (wait_seconds := time.monotonic() - start_time) > 5:
            raise BugFound(f"expected no wait for row 15000, got {wait_seconds:.1f} s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
