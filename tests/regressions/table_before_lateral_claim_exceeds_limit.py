"""A LATERAL claim with LIMIT 1 changes every row if FROM lists a filtered table before it.

The claim refers only to `queues`. A plan that joins `details` first restarts it for each pair of
rows, and each restart must return the same job. The same holds for a LATERAL random sample.
--control lists `details` after the LATERAL item.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

QUEUE_COUNT = 3
JOB_COUNT = 300
SAMPLE_RUN_COUNT = 20
SCHEMA = f"""
    DROP TABLE IF EXISTS queues, jobs, details;
    CREATE TABLE queues (id int PRIMARY KEY);
    CREATE TABLE jobs (id int PRIMARY KEY, queue_id int, state text);
    CREATE TABLE details (job_id int PRIMARY KEY, kind text);
    INSERT INTO queues SELECT generate_series(0, {QUEUE_COUNT - 1});
    INSERT INTO jobs SELECT i, i % {QUEUE_COUNT}, 'ready' FROM generate_series(1, {JOB_COUNT}) i;
    INSERT INTO details SELECT i, 'parcel' FROM generate_series(1, {JOB_COUNT}) i"""
CLAIM = """SELECT id FROM jobs WHERE queue_id = q.id AND state = 'ready'
    ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"""
UPDATE = "UPDATE jobs t SET state = 'running'"
SAMPLE = "SELECT id FROM jobs WHERE queue_id = q.id ORDER BY random() LIMIT 1"


def make_statements(is_control: bool) -> dict[str, str]:
    def join_details(source: str) -> str:
        items = f"{source}, details d" if is_control else f"details d, {source}"
        return f"{items} WHERE d.job_id = c.id AND d.kind = 'parcel'"

    def make_derived_table(subquery: str) -> str:
        return f"(SELECT l.id FROM queues q CROSS JOIN LATERAL ({subquery}) l) c"

    lateral_claim = join_details(f"queues q, LATERAL ({CLAIM}) c")
    derived_claim = join_details(make_derived_table(CLAIM))
    return {
        "DELETE": f"DELETE FROM jobs t USING {lateral_claim} AND t.id = c.id",
        "UPDATE with a derived table": f"{UPDATE} FROM {derived_claim} AND t.id = c.id",
        "UPDATE with a materialized CTE": (
            f"WITH picked AS MATERIALIZED (SELECT c.id FROM {derived_claim}) "
            f"{UPDATE} FROM picked WHERE t.id = picked.id"
        ),
        "SELECT of a sample": f"SELECT c.id FROM {join_details(make_derived_table(SAMPLE))}",
    }


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        session = cluster.open_connection()
        wrong_row_counts = {}
        for name, sql in make_statements(options.control).items():
            session.execute(SCHEMA)
            run_count = SAMPLE_RUN_COUNT if sql.startswith("SELECT") else 1
            row_counts = sorted({session.execute(sql).rowcount for _ in range(run_count)})
            if row_counts != [QUEUE_COUNT]:
                wrong_row_counts[name] = row_counts
        if wrong_row_counts:
            raise BugFound(f"expected {QUEUE_COUNT} of {JOB_COUNT} rows, got {wrong_row_counts}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
