"""The holder of a SKIP LOCKED row lock commits after a rival's plain FOR UPDATE of that row.

Both transactions see no claim of the job, and both insert one. With --control, the rival also
changes the row.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SELECT_JOB = "SELECT id FROM jobs WHERE id NOT IN (SELECT job_id FROM claims) FOR UPDATE"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        holder, rival = cluster.open_connection(0), cluster.open_connection(1)
        holder.execute(
            "CREATE TABLE jobs (id int PRIMARY KEY, version int); INSERT INTO jobs VALUES (1, 0);"
            "CREATE TABLE claims (job_id int)"
        )
        holder.execute("SET quorate.read_consistency = strong")
        holder.execute("BEGIN")
        if holder.execute(f"{SELECT_JOB} SKIP LOCKED").fetchall() != [(1,)]:
            raise RuntimeError("expected SKIP LOCKED to return job 1")
        update = "UPDATE jobs SET version = 1" if options.control else ""
        rival.execute(f"INSERT INTO claims {SELECT_JOB}; {update}")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            holder.execute("INSERT INTO claims VALUES (1); COMMIT")
        (claim_count,) = holder.execute("SELECT count(*) FROM claims WHERE job_id = 1").fetchone()
        if claim_count != 1:
            raise BugFound(f"expected 40001 and 1 claim of the job, actual {claim_count} claims")


run_reproduction(reproduce_bug)
