"""A field that is selected from a row value loses the collation "C" of its column.

lower((depot).code) is then 'é', and in PostgreSQL 15 'É'. --control adds COLLATE "C".
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    collation = 'COLLATE "C"' if options.control else ""
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE depots (code text COLLATE "C");
            INSERT INTO depots VALUES ('É');
            CREATE FUNCTION fold_code(depot depots) RETURNS text LANGUAGE plpgsql
                AS 'BEGIN RETURN lower((depot).code {collation}); END'""")
        (actual,) = connection.execute("SELECT fold_code(depots) FROM depots").fetchone()
    if actual != "É":
        raise BugFound(f"expected 'É', actual {actual!r}")


run_reproduction(reproduce_bug)
