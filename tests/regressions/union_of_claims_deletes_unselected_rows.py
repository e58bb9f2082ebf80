"""A DELETE that joins the UNION of two overlapping claims deletes rows that neither claim selects.

Both claims select jobs 1 and 2, and must run before the first deletion.
--control omits the locking clauses.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

EXPECTED_IDS = [1, 2]
SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, priority int);
    INSERT INTO jobs SELECT i, 100 - i FROM generate_series(1, 10) i"""


def make_statement(is_control: bool) -> str:
    locking_clause = "" if is_control else "FOR UPDATE SKIP LOCKED"
    return f"""
        WITH oldest AS (SELECT id FROM jobs ORDER BY id LIMIT 2 {locking_clause}),
             urgent AS (SELECT id FROM jobs ORDER BY priority DESC LIMIT 2 {locking_clause}),
             picked AS (SELECT id FROM oldest UNION SELECT id FROM urgent)
        DELETE FROM jobs USING picked WHERE jobs.id = picked.id RETURNING jobs.id"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        session = cluster.open_connection()
        session.execute(SCHEMA)
        deleted_ids = sorted(row[0] for row in session.execute(make_statement(options.control)))
        if deleted_ids != EXPECTED_IDS:
            raise BugFound(f"expected the deletion of jobs {EXPECTED_IDS}, got {deleted_ids}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
