"""SCH8, SCH20: a last setval hides that its transaction has repeated another session's value.

An import locks the table, resynchronizes the sequence, inserts rows, and resynchronizes it again.
Another session calls nextval meanwhile, and inserts that id after the import. Both commit.
Expected: unique ids, or 40001 for the import. --control omits the second setval.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

RESYNCHRONIZE = "SELECT setval('parcels_id_seq', max(id)) FROM parcels"
FIRST_STATEMENTS = {
    "setval": f"LOCK TABLE parcels; {RESYNCHRONIZE}",
    "RESTART": "ALTER SEQUENCE parcels_id_seq RESTART WITH 6",
}


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        for name, first_statements in FIRST_STATEMENTS.items():
            operator, client = cluster.open_connection(0), cluster.open_connection(1)
            client.execute("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id bigserial)")
            client.execute("INSERT INTO parcels SELECT FROM generate_series(1, 5)")
            operator.execute("BEGIN")
            operator.execute(first_statements)
            (client_id,) = client.execute("SELECT nextval('parcels_id_seq')").fetchone()
            try:
                operator.execute("INSERT INTO parcels SELECT FROM generate_series(1, 100)")
                if not options.control:
                    operator.execute(RESYNCHRONIZE)
                operator.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                operator.execute("ROLLBACK")
            client.execute(f"INSERT INTO parcels VALUES ({client_id})")
            query = f"SELECT count(*) FROM parcels WHERE id = {client_id}"
            if (row_count := client.execute(query).fetchone()[0]) > 1:
                failures.append(f"{row_count} rows with id {client_id} after {name}")
    if failures:
        raise BugFound(f"expected unique ids, actual {' and '.join(failures)}")


run_reproduction(reproduce_bug)
