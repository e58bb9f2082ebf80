"""SCH8: after a deferred setval, nextval returns a value that a column default of another session
has committed. After ROLLBACK TO, the transaction can store that value and commit.

--control omits the table lock, so that the setval is not deferred.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE SEQUENCE ids; CREATE TABLE imports (id int DEFAULT nextval('ids'));
CREATE TABLE parcels (id int DEFAULT nextval('ids'));
INSERT INTO imports SELECT generate_series(1, 7); SELECT setval('ids', 10)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        importer, rival = cluster.open_connection(0), cluster.open_connection(1)
        importer.execute(SETUP)
        importer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        if not options.control:
            importer.execute("LOCK TABLE imports")
        importer.execute("SAVEPOINT attempt")
        importer.execute("SELECT setval('ids', max(id)) FROM imports")
        rival.execute("INSERT INTO parcels DEFAULT VALUES")
        try:
            values = [importer.execute("SELECT nextval('ids')").fetchone()[0] for _ in range(6)]
            importer.execute("ROLLBACK TO attempt")
            importer.execute("INSERT INTO imports SELECT unnest(%s::int[])", [values])
            importer.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        duplicates = importer.execute("SELECT id FROM imports JOIN parcels USING (id)").fetchall()
    if duplicates:
        raise BugFound(f"expected unique ids or 40001, but two sessions committed {duplicates}")


run_reproduction(reproduce_bug)
