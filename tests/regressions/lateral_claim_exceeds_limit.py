"""A claim per depot with LATERAL (... LIMIT 2 FOR UPDATE SKIP LOCKED) changes every job.

One connection, no fault. --control omits the redundant condition of the outer WHERE clause.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

DEPOT_COUNT = 10
JOB_COUNT = 2000
SETUP = f"""
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE jobs (id int PRIMARY KEY, depot_id int NOT NULL, state text DEFAULT 'ready');
    CREATE INDEX ON jobs (depot_id, id);
    INSERT INTO depots SELECT generate_series(1, {DEPOT_COUNT});
    INSERT INTO jobs SELECT id, id % {DEPOT_COUNT} + 1 FROM generate_series(1, {JOB_COUNT}) id"""
CLAIMED_JOBS = """
    depots CROSS JOIN LATERAL (
        SELECT id FROM jobs WHERE depot_id = depots.id AND state = '{state}'
        ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) claimed
    WHERE jobs.id = claimed.id"""


def build_statements(has_redundant_condition: bool) -> list[str]:
    source = CLAIMED_JOBS + (" AND jobs.depot_id = depots.id" if has_redundant_condition else "")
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
        [(remaining_count,)] = reader.execute("SELECT count(*) FROM jobs").fetchall()
        expected_count = 2 * DEPOT_COUNT
        if row_counts != [expected_count] * 2 or remaining_count != JOB_COUNT - expected_count:
            raise BugFound(
                f"expected UPDATE {expected_count}, DELETE {expected_count} and "
                f"{JOB_COUNT - expected_count} remaining jobs, got UPDATE {row_counts[0]}, "
                f"DELETE {row_counts[1]} and {remaining_count} remaining jobs"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
