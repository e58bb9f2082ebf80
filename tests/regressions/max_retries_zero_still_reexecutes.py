"""With quorate.max_retries = 0, a one-shot loser is re-executed silently instead of getting 40001.

docs/transactions.md: a one-shot transaction is re-executed "up to quorate.max_retries times", and
"0 reports every loss". On a writer with several threads, a conflict that is found before the vote
is a restart, which Runner::run_with_retries does not count.

--control uses one writer thread, where the same loser gets 40001.
"""
import argparse
import threading
import time

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 1 if options.control else 4
    ) as cluster:
        rival = cluster.open_connection(1)
        rival.execute(
            "CREATE TABLE counters (id integer PRIMARY KEY, total integer); INSERT INTO counters"
            " VALUES (1, 0)"
        )
        loser = cluster.open_connection(0, options="-c quorate.max_retries=0")
        loser.execute(
            "UPDATE counters SET total = 0"
        )  # Loads the page into the cache of this writer.
        timer = threading.Timer(0.15, rival.execute, ["UPDATE counters SET total = total + 100"])
        timer.start()
        start_time = time.monotonic()
        try:
            (total,) = loser.execute(
                "UPDATE counters SET total = total + 1 RETURNING total; SELECT pg_sleep(0.5)"
            ).fetchone()
        except psycopg.errors.SerializationFailure:
            return
        finally:
            timer.join()
        elapsed_seconds = time.monotonic() - start_time
        if total != 101 or elapsed_seconds < 1:
            raise RuntimeError(
                f"the transactions did not overlap: total={total},"
                f" elapsed_seconds={elapsed_seconds}"
            )
        raise BugFound(
            f"expected 40001, but the loser was executed again and committed total={total} "
            f"after {elapsed_seconds:.1f} s"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
