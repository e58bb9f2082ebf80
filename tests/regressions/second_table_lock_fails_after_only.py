"""A second LOCK TABLE got 40001 if a partition was added below a table that was locked with ONLY.

That lock covers no partition. With --control, the partition is created before the first LOCK.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE charges (id int) PARTITION BY RANGE (id);
CREATE TABLE charges_0 PARTITION OF charges FOR VALUES FROM (0) TO (100) PARTITION BY RANGE (id);
CREATE TABLE refunds (id int)"""
CREATE_PARTITION = "CREATE TABLE charges_0_0 PARTITION OF charges_0 FOR VALUES FROM (0) TO (10)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        holder, migration = cluster.open_connection(), cluster.open_connection()
        migration.execute(SCHEMA)
        if options.control:
            migration.execute(CREATE_PARTITION)
        holder.execute("BEGIN; LOCK TABLE ONLY charges IN EXCLUSIVE MODE")
        if not options.control:
            migration.execute(CREATE_PARTITION)
        try:
            holder.execute("LOCK TABLE refunds IN EXCLUSIVE MODE")
            holder.execute("INSERT INTO refunds VALUES (1); COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound("expected a commit, actual 40001") from error


run_reproduction(reproduce_bug)
