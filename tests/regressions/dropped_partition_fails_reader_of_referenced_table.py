"""TXN20: dropping a partition gives 40001 to a block that has only read a referenced table.

A partitioned table has a foreign key. A READ COMMITTED block reads the referenced table, another
session drops an old partition, and the block then updates a third table. PostgreSQL 15 does not
lock the referenced table for that drop: neither session waits, and both commit.

Trigger: the partitioned table has a foreign key. --control omits the key.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0);
CREATE TABLE events (day int, user_id int {}) PARTITION BY RANGE (day);
CREATE TABLE old_events PARTITION OF events FOR VALUES FROM (0) TO (10)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        maintenance = cluster.open_connection(0)
        maintenance.execute(SCHEMA.format("" if options.control else "REFERENCES users"))
        session = cluster.open_connection(0)
        session.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        session.execute("TABLE users")
        maintenance.execute("DROP TABLE old_events")
        try:
            session.execute("UPDATE counters SET total = total + 1 WHERE id = 1")
            session.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected COMMIT, got 40001: {error.diag.message_primary}") from None


run_reproduction(reproduce_bug)
