"""A second LOCK TABLE hid a new partition from the lock of its parent.

The holder locks the partitioned table charges and then another table, sums the charges, and closes
the period. An open block has added a charge to a new partition, on the condition
that the period is not closed. Both committed, and the total omitted that charge. In PostgreSQL,
the new partition waits for the holder, so the INSERT adds no row.

Trigger: a third session creates the partition between the two LOCK statements. In the control it
does so before the first.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE charges (id int PRIMARY KEY, cents int) PARTITION BY RANGE (id);
CREATE TABLE charges_0 PARTITION OF charges FOR VALUES FROM (0) TO (10);
CREATE TABLE refunds (id int PRIMARY KEY);
CREATE TABLE closed_periods (total_cents bigint);
INSERT INTO charges VALUES (1, 100)
"""
CREATE_PARTITION = "CREATE TABLE charges_1 PARTITION OF charges FOR VALUES FROM (10) TO (20)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        holder, migration, depot = (cluster.open_connection(index) for index in (0, 1, 1))
        migration.execute(SCHEMA)
        if options.control:
            migration.execute(CREATE_PARTITION)
        try:
            holder.execute("BEGIN")
            holder.execute("LOCK TABLE charges IN EXCLUSIVE MODE")
            if not options.control:
                migration.execute(CREATE_PARTITION)
            holder.execute("LOCK TABLE refunds IN EXCLUSIVE MODE")
            depot.execute("BEGIN")
            depot.execute(
                "INSERT INTO charges SELECT 11, 50 WHERE NOT EXISTS (TABLE closed_periods)"
            )
            holder.execute("INSERT INTO closed_periods SELECT sum(cents) FROM charges")
            holder.execute("COMMIT")
            depot.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        [(total_cents, charged_cents)] = depot.execute(
            "SELECT (TABLE closed_periods), sum(cents) FROM charges"
        )
        if total_cents != charged_cents:
            raise BugFound(
                f"expected 40001 or a closed total of {charged_cents}, actual {total_cents}"
            )


run_reproduction(reproduce_bug)
