"""TXN7, SCH9: an open block gets ids of a restarted sequence, but still sees the removed rows.

A REPEATABLE READ block, the default, takes its snapshot on another table. A second session then
empties a table and restarts its serial sequence. The block inserts a row with a default id.
PostgreSQL stores it. 40001 would be right too.

Trigger: the sequence is restarted. The control only empties the table.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
DROP TABLE IF EXISTS scans, depots;
CREATE TABLE depots (id int);
CREATE TABLE scans (id serial PRIMARY KEY, code text UNIQUE);
INSERT INTO scans (code) VALUES ('old 1'), ('old 2')
"""
INSERT = "INSERT INTO scans (code) VALUES ('new')"
RESTART = "; ALTER SEQUENCE scans_id_seq RESTART"
# The removal of the rows, its restart of the sequence, and the insert.
CASES = [
    ("DELETE FROM scans", RESTART, INSERT + " ON CONFLICT DO NOTHING"),
    ("TRUNCATE scans", " RESTART IDENTITY", INSERT + " ON CONFLICT DO NOTHING"),
    ("TRUNCATE scans", " RESTART IDENTITY", INSERT),
]


def run_case(cluster: Cluster, reset: str, insert: str) -> str | None:
    """Returns a description of a wrong result."""
    inserter, administrator = cluster.open_connection(0), cluster.open_connection(1)
    administrator.execute("SET quorate.read_consistency = strong")
    administrator.execute(SCHEMA)
    inserter.execute("BEGIN")
    inserter.execute("SELECT count(*) FROM depots")
    administrator.execute(reset)
    try:
        inserter.execute(insert)
        inserter.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        return None
    except psycopg.errors.UniqueViolation as error:
        return f"{reset}: expected no 23505, actual {error.diag.message_detail}"
    finally:
        inserter.close()
    expected = ["new"]
    actual = [row[0] for row in administrator.execute("SELECT code FROM scans ORDER BY code")]
    return None if actual == expected else f"{reset}: expected {expected}, committed {actual}"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        results = [
            run_case(cluster, removal + restart * (not options.control), insert)
            for removal, restart, insert in CASES
        ]
        if any(results):
            raise BugFound(" | ".join(filter(None, results)))


run_reproduction(reproduce_bug)
