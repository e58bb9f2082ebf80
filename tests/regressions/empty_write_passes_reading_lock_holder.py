"""TXN9, ISO-4: a READ COMMITTED block whose first write changes no row still passes a LOCK TABLE
whose holder writes nothing.

The worker deletes no row of jobs, reads that billing is open, and adds a charge. Meanwhile, the
closer closes billing, locks jobs to wait for the running workers, sums the charges, and stores the
sum. In PostgreSQL the lock waits, so the sum includes the charge. --control makes the DELETE
remove a row.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """DROP TABLE IF EXISTS jobs, billing, charges;
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1);
CREATE TABLE billing (is_open bool, charge_count int); INSERT INTO billing VALUES (true, NULL);
CREATE TABLE charges (id int PRIMARY KEY)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.read_consistency=strong -c statement_timeout=5000"
        worker, closer = (cluster.open_connection(index, options=settings) for index in (0, 1))
        for mode in ("SHARE", "EXCLUSIVE"):
            closer.execute(SETUP)
            try:
                worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                worker.execute(f"DELETE FROM jobs WHERE id = {1 if options.control else 2}")
                assert worker.execute("SELECT is_open FROM billing").fetchone()[0]
                closer.execute("UPDATE billing SET is_open = false")
                closer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                closer.execute(f"LOCK TABLE jobs IN {mode} MODE")
                charge_count = closer.execute("SELECT count(*) FROM charges").fetchone()[0]
                closer.execute("COMMIT")
                closer.execute("UPDATE billing SET charge_count = %s", [charge_count])
                worker.execute("INSERT INTO charges VALUES (1)")
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                worker.execute("ROLLBACK")
                closer.execute("ROLLBACK")
                continue
            failures.append(f"{mode}: {charge_count}")
    if failures:
        raise BugFound(f"expected 40001 or a charge_count of 1, got {'; '.join(failures)}")


run_reproduction(reproduce_bug)
