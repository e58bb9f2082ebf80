"""Under on_conflict = wait, a PL/pgSQL cursor with FOR UPDATE returns a row that it has deleted.

--control deletes only the current row.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

LOOP = """
DO $$ DECLARE job_cursor CURSOR FOR SELECT * FROM jobs ORDER BY id FOR UPDATE;
BEGIN FOR job IN job_cursor LOOP {}; END LOOP; END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE jobs AS SELECT generate_series(1, 3) AS id, 0 AS total")
        connection.execute("SET quorate.on_conflict = wait")
        update = LOOP.format("UPDATE jobs SET total = total + 1 WHERE id = job.id")
        connection.execute(update)
        with connection.transaction():
            connection.execute(update)
        assert connection.execute("SELECT sum(total) FROM jobs").fetchone() == (6,)
        deleted_id = "job.id" if options.control else "2"
        try:
            with connection.transaction():
                connection.execute(LOOP.format(f"DELETE FROM jobs WHERE id = {deleted_id}"))
        except psycopg.errors.FeatureNotSupported:
            return
        if not options.control:
            raise BugFound("expected 0A000 at the fetch of the deleted row, but got no error")


run_reproduction(reproduce_bug)
