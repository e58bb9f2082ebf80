"""A PL/pgSQL loop over a query with FOR UPDATE returns a row that an earlier iteration has deleted.

PostgreSQL skips the row unless it has prefetched it. --control deletes it before the loop.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

CREATE_FUNCTION = """
CREATE FUNCTION count_jobs() RETURNS int LANGUAGE plpgsql AS $$
DECLARE job record; row_count int := 0;
BEGIN
  FOR job IN SELECT * FROM jobs ORDER BY id FOR UPDATE LOOP
    DELETE FROM jobs WHERE id = 20;
    row_count := row_count + 1;
  END LOOP;
  RETURN row_count;
END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE jobs AS SELECT generate_series(1, 20) AS id")
        connection.execute(CREATE_FUNCTION)
        if options.control:
            connection.execute("DELETE FROM jobs WHERE id = 20")
        row = connection.execute("SELECT count_jobs()").fetchone()
        if row != (19,):
            raise BugFound(f"expected 19 iterations, but got {row}")


run_reproduction(reproduce_bug)
