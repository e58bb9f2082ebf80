"""SCH11: after CREATE OR REPLACE VIEW, a grouped view's JSON mixes the columns of several rows.

The added column is not grouped, so the replacement must fail and leave both views intact.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE depots AS SELECT id, 10 * id AS code FROM generate_series(1, 3) id;"
            "CREATE VIEW sites AS SELECT id FROM depots;"
            "CREATE VIEW report AS SELECT to_json(sites) FROM sites GROUP BY id ORDER BY id;"
            "CREATE OR REPLACE VIEW sites AS SELECT id FROM depots WHERE id < 3")
        with contextlib.suppress(psycopg.errors.GroupingError):
            connection.execute("CREATE OR REPLACE VIEW sites AS SELECT id, code FROM depots")
        rows = [row for (row,) in connection.execute("SELECT * FROM report")]
        if rows != [{"id": 1}, {"id": 2}]:
            raise BugFound(f"expected ids 1 and 2 without a code, got {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
