"""A LATERAL (... LIMIT 1 FOR UPDATE) claim changes every job if the target has an EXISTS condition.

One connection, no fault. --control omits the EXISTS, which is true for every job.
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
    INSERT INTO jobs SELECT id, id % {DEPOT_COUNT} + 1 FROM generate_series(1, {JOB_COUNT}) id;
    CREATE TABLE tags (tag text, job_id int, PRIMARY KEY (tag, job_id));
    INSERT INTO tags SELECT 'approved', id FROM jobs"""
SOURCE = """
    depots CROSS JOIN LATERAL (
        SELECT id FROM jobs WHERE depot_id = depots.id AND state = '{state}'
        ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) claimed
    WHERE jobs.id = claimed.id"""
TRIGGER = " AND EXISTS (SELECT FROM tags WHERE tag = 'approved' AND job_id = jobs.id)"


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
