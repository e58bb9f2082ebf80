"""An index on time agrees with its table after a bulk transaction has replaced its markers.

Each transaction changes rows whose keys have markers, and then moves its writes to private pages
by a schema change. --control omits that schema change.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, Cluster, TriggerMissed, run_reproduction, start_cluster

ATTEMPT_COUNT = 3
INSERT = """INSERT INTO events SELECT n, timestamp '2024-01-01' + n * interval '1 s'
            FROM generate_series({}, {}) n"""
DELETE = "DELETE FROM events WHERE id <= 3000"
SHIFT = "UPDATE events SET created_at = created_at + interval '{} day' WHERE id <= {}"
SCENARIOS = [
    [DELETE],
    ["DELETE FROM events WHERE created_at < '2024-01-01 00:50'"],
    [DELETE, INSERT.format(1, 3000)],
    [SHIFT.format(1, 3000), SHIFT.format(-1, 3000), SHIFT.format(1, 2500)],
    [SHIFT.format(1, 1250), "SAVEPOINT s", DELETE, "CREATE TABLE undone ()", "ROLLBACK TO s"],
]


def create_markers(cluster: Cluster) -> None:
    with cluster.open_connection(0) as first, cluster.open_connection(1) as second:
        first.execute(f"""DROP TABLE IF EXISTS events, spare;
                          CREATE TABLE events (id int PRIMARY KEY, created_at timestamp);
                          CREATE INDEX ON events (created_at); {INSERT.format(1, 4000)}""")
        for first_id in range(1000, 1500, 50):
            second.execute(f"DELETE FROM events WHERE id BETWEEN {first_id} AND {first_id + 49}")
            with second.transaction():
                second.execute(INSERT.format(first_id, first_id + 49))


def run_scenario(cluster: Cluster, writer_index: int, statements: list[str]) -> None:
    for _ in range(ATTEMPT_COUNT):
        create_markers(cluster)
        with cluster.open_connection(writer_index) as connection:
            # A transaction on private pages can lose to the compaction.
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    for statement in [*statements, SHIFT.format(2, 1100)]:
                        connection.execute(statement)
                (problems,) = connection.execute("SELECT quorate_verify_tables()").fetchone()
                if problems:
                    raise BugFound(f"expected no problem after {statements}, got {problems}")
                return
    raise TriggerMissed(f"all {ATTEMPT_COUNT} attempts of {statements} got 40001")


def reproduce_bug(options: argparse.Namespace) -> None:
    schema_changes = [] if options.control else ["CREATE TABLE spare ()"]
    with start_cluster(options, "--writers", 2) as cluster:
        for statements in SCENARIOS:
            for writer_index in (0, 1):
                run_scenario(cluster, writer_index, statements + schema_changes)


run_reproduction(reproduce_bug)
