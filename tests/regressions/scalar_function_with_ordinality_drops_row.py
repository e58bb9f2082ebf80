"""SQL1: a function in FROM that returns no set gives exactly one row, also if its result is NULL.

With WITH ORDINALITY or in a ROWS FROM of several functions, a user's function gives no row if it
is STRICT and gets a NULL argument, or is an SQL function whose query finds no row. The join then
silently omits the outer row. The expected rows are those of PostgreSQL 15.

--control omits WITH ORDINALITY and ROWS FROM.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE depots (id int PRIMARY KEY, name text);
    CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, weight int);
    INSERT INTO depots VALUES (1, 'North');
    INSERT INTO parcels VALUES (1, 1, 10), (2, 9, NULL);
    CREATE FUNCTION get_price(weight int) RETURNS int LANGUAGE sql STRICT AS 'SELECT weight * 2';
    CREATE FUNCTION get_depot_name(depot_id int) RETURNS text LANGUAGE sql STABLE
        AS 'SELECT name FROM depots WHERE id = depot_id'"""
# Each case is a FROM item and its control.
CASES = [
    ("get_price(weight) WITH ORDINALITY", "get_price(weight)"),
    ("get_depot_name(depot_id) WITH ORDINALITY", "get_depot_name(depot_id)"),
    (
        "ROWS FROM (get_price(weight), get_depot_name(depot_id))",
        "get_price(weight), get_depot_name(depot_id)",
    ),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        failures = []
        for item, control_item in CASES:
            query = f"SELECT id FROM parcels, {control_item if options.control else item}"
            ids = sorted(parcel_id for parcel_id, in connection.execute(query))
            if ids != [1, 2]:
                failures.append(f"\n  {query}: expected [1, 2], got {ids}")
        if failures:
            raise BugFound("".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
