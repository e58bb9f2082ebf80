"""With waiting, DECLARE of a cursor with a side effect gets 40001 after an unrelated CREATE TABLE.

No row has changed. PostgreSQL 15 returns the rows and commits.

--control omits the CREATE TABLE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE runs (id int PRIMARY KEY, state text); INSERT INTO runs VALUES (1, 'new');
    CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2);
    CREATE SEQUENCE visits"""
DECLARATION = """DECLARE job_cursor CURSOR FOR
    SELECT id FROM jobs WHERE nextval('visits') > 0 FOR UPDATE"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migration = cluster.open_connection()
        migration.execute(SCHEMA)
        worker = cluster.open_connection(options="-c quorate.on_conflict=wait")
        worker.execute("BEGIN")
        worker.execute("UPDATE runs SET state = 'started'")
        if not options.control:
            migration.execute("CREATE TABLE unrelated (id int)")
        try:
            for statement in DECLARATION, "FETCH ALL job_cursor", "COMMIT":
                worker.execute(statement)
        except errors.SerializationFailure:
            raise BugFound(f"expected no error, got 40001 from {statement}") from None


run_reproduction(reproduce_bug)
