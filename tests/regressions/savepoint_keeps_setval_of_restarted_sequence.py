"""SCH8: ROLLBACK TO keeps the rewind of ALTER SEQUENCE and setval, if the transaction has restarted
or created the sequence before the savepoint. It then commits an id twice. PostgreSQL 15 does not.

--control does not restart the sequence.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

STEPS = (
    "INSERT INTO parcels (weight) VALUES (1), (2)",
    "SAVEPOINT attempt",
    "ALTER SEQUENCE parcels_id_seq INCREMENT 2",
    "SELECT setval('parcels_id_seq', 1, false)",
    "ROLLBACK TO attempt",
    "INSERT INTO parcels (weight) VALUES (3)",
    "COMMIT",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id serial, weight int)")
        connection.execute("BEGIN")
        connection.execute("TRUNCATE parcels" + ("" if options.control else " RESTART IDENTITY"))
        for statement in STEPS:
            connection.execute(statement)
        ids = [row[0] for row in connection.execute("SELECT id FROM parcels ORDER BY weight")]
    if len(set(ids)) < len(ids):
        raise BugFound(f"expected three distinct ids, got {ids}")


run_reproduction(reproduce_bug)
