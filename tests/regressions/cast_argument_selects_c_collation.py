"""A text column that is cast to name gave the collation "C" to a routine.

PostgreSQL 15 keeps the collation of the column. A literal of the type name selects "C".
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE depots (title text, code text COLLATE "C", owner name);
INSERT INTO depots VALUES ('É', 'É', 'É');
CREATE FUNCTION fold_case(value text) RETURNS text LANGUAGE sql AS 'SELECT lower(value)'"""
EXPECTED_RESULTS = {
    "title::name": "é", "title::name::text": "é", "code::name": "É", "owner::text": "É",
    "owner::varchar(5)": "É", "'É'::name": "É", 'title::name COLLATE "C"': "É",
}


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        results = {
            argument: connection.execute(f"SELECT fold_case({argument}) FROM depots").fetchone()[0]
            for argument in EXPECTED_RESULTS}
    if results != EXPECTED_RESULTS:
        raise BugFound(f"expected {EXPECTED_RESULTS}, actual {results}")


run_reproduction(reproduce_bug)
