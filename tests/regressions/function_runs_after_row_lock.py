"""FOR UPDATE skips a row that a function of the select list changes, as PostgreSQL does.

--control omits FOR UPDATE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE jobs (id int PRIMARY KEY, runs int); INSERT INTO jobs VALUES (1, 0);"
            "CREATE FUNCTION run_job(job_id int) RETURNS int LANGUAGE sql"
            " AS 'UPDATE jobs SET runs = runs + 1 WHERE id = job_id RETURNING id'"
        )
        clause, expected_rows = ("", [(1,)]) if options.control else ("FOR UPDATE", [])
        rows = connection.execute(f"SELECT run_job(id) FROM jobs {clause}").fetchall()
        if rows != expected_rows:
            raise BugFound(f"expected the rows {expected_rows}, but got {rows}")


run_reproduction(reproduce_bug)
