"""SCH8, SCH9: ROLLBACK TO and an exception handler keep a deferred setval, so ids repeat.

The setval follows an ALTER SEQUENCE in the same subtransaction, so PostgreSQL undoes it, and
docs/schema.md says that a deferred setval is rolled back. Expected: the next id is beyond the five
rows. --control rolls back the whole transaction instead.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

CHANGE = "ALTER SEQUENCE parcels_id_seq MAXVALUE 9999"
SETVAL = "setval('parcels_id_seq', 1, false)"
CASES = {
    "ROLLBACK TO": f"SAVEPOINT step; {CHANGE}; SELECT {SETVAL}; ROLLBACK TO step",
    "EXCEPTION": (
        f"DO $$ BEGIN {CHANGE}; PERFORM {SETVAL}; RAISE 'failed';"
        " EXCEPTION WHEN OTHERS THEN NULL; END $$"),
}


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        session = cluster.open_connection()
        for name, statements in CASES.items():
            session.execute("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id bigserial)")
            session.execute("INSERT INTO parcels SELECT FROM generate_series(1, 5)")
            session.execute("BEGIN")
            session.execute(statements)
            session.execute("ROLLBACK" if options.control else "COMMIT")
            (row_id,) = session.execute(
                "INSERT INTO parcels DEFAULT VALUES RETURNING id").fetchone()
            if row_id <= 5:
                failures.append(f"{row_id} after {name}")
    if failures:
        raise BugFound(f"expected an id above 5, actual {' and '.join(failures)}")


run_reproduction(reproduce_bug)
