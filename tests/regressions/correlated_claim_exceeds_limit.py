"""UPDATE ... FROM depots WHERE jobs.id = (... LIMIT 1 FOR UPDATE) changes every job.

One connection, no fault. --control omits the redundant join condition.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

DEPOT_COUNT = 10
JOB_COUNT = 500
SETUP = f"""
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE jobs (id int PRIMARY KEY, depot_id int NOT NULL, state text DEFAULT 'ready');
    CREATE INDEX ON jobs (depot_id, id);
    INSERT INTO depots SELECT generate_series(1, {DEPOT_COUNT});
    INSERT INTO jobs SELECT id, id % {DEPOT_COUNT} + 1 FROM generate_series(1, {JOB_COUNT}) id"""
SOURCE = """
    depots WHERE jobs.id = (
        SELECT id FROM jobs WHERE depot_id = depots.id AND state = '{state}'
        ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"""
TRIGGER = " AND jobs.depot_id = depots.id"


def build_statements(has_trigger: bool) -> list[str]:
    source = SOURCE + (TRIGGER if has_trigger else "")
    return [
        "UPDATE jobs SET state = 'running' FROM" + source.format(state="ready"),
        "DELETE FROM jobs USING" + source.format(state="running"),
    ]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        row_counts = [
            connection.execute(statement).rowcount
            for statement in build_statements(not options.control)
        ]
        reader = cluster.open_connection(1)
        row_counts += reader.execute("SELECT count(*) FROM jobs").fetchone()
        expected_counts = [DEPOT_COUNT, DEPOT_COUNT, JOB_COUNT - DEPOT_COUNT]
        if row_counts != expected_counts:
            raise BugFound(
                f"expected {expected_counts} updated, deleted and remaining jobs, got {row_counts}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
