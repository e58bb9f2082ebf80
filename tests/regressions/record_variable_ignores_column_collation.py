"""A record or %TYPE variable, and a routine in FROM, lose the collation "C" of a column.

lower('É') is then 'é', and in PostgreSQL 15 'É'. --control adds COLLATE "C" to each argument.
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
            CREATE FUNCTION list_codes(code text) RETURNS SETOF text LANGUAGE sql AS 'SELECT code';
            CREATE FUNCTION fold_codes() RETURNS text LANGUAGE plpgsql AS $$
                DECLARE depot record; other depots.code%TYPE := 'É';
                BEGIN
                    SELECT * INTO depot FROM depots;
                    RETURN lower(depot.code {collation}) || lower(other {collation});
                END$$""")
        actual = connection.execute(
            f"SELECT fold_codes(), lower(item {collation}) FROM depots, list_codes(code) AS item"
        ).fetchone()
    if actual != ("ÉÉ", "É"):
        raise BugFound(f"expected ('ÉÉ', 'É'), actual {actual}")


run_reproduction(reproduce_bug)
