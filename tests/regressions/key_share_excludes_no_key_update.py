"""WAIT4, WAIT5: with SKIP LOCKED on both sides, FOR KEY SHARE and FOR NO KEY UPDATE conflicted.

All sessions have quorate.on_conflict = wait. Each pair of modes must conflict as in PostgreSQL, in
a transaction block and in a one-shot transaction, and both transactions must commit.

--control omits SKIP LOCKED from the holder.
"""
import argparse
import itertools

from harness import BugFound, run_reproduction, start_cluster

MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]
SETTINGS = "-c quorate.on_conflict=wait"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        holder, rival = (cluster.open_connection(index, options=SETTINGS) for index in (0, 1))
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        policy = "" if options.control else "SKIP LOCKED"
        for held_mode, mode, is_block in itertools.product(MODES, MODES, (False, True)):
            holder.execute(f"BEGIN; SELECT FROM jobs FOR {held_mode} {policy}")
            if is_block:
                rival.execute("BEGIN")
            row_count = rival.execute(f"SELECT FROM jobs FOR {mode} SKIP LOCKED").rowcount
            if is_block:
                rival.execute("COMMIT")
            holder.execute("COMMIT")
            is_compatible = MODES.index(held_mode) + MODES.index(mode) < 3
            if row_count != int(is_compatible):
                failures.append(f"FOR {mode} beside FOR {held_mode} returned {row_count} rows")
    if failures:
        raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
