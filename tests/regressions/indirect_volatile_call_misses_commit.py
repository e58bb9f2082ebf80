"""TXN9: a VOLATILE function missed the commits before a FETCH if a STABLE one called it.

Under READ COMMITTED, each query of a VOLATILE function has a new snapshot in PostgreSQL. It kept
that of the DECLARE instead. --control calls the VOLATILE function directly.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE items AS SELECT generate_series(1, 3) AS id;
CREATE TABLE prices (cents int); INSERT INTO prices VALUES (0);
CREATE FUNCTION read_price(int) RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT cents FROM prices); END';
CREATE FUNCTION get_price(id int) RETURNS int STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN read_price(id); END'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    function = "read_price" if options.control else "get_price"
    with start_cluster(options, "--writers", 2) as cluster:
        reader, rival = cluster.open_connection(0), cluster.open_connection(1)
        reader.execute(SCHEMA)
        for mode in ("READ WRITE", "READ ONLY"):
            reader.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED {mode}")
            reader.execute(f"DECLARE priced CURSOR FOR SELECT {function}(id) FROM items")
            for _ in range(3):
                query = "UPDATE prices SET cents = cents + 1 RETURNING cents"
                expected = rival.execute(query).fetchall()
                if (actual := reader.execute("FETCH priced").fetchall()) != expected:
                    raise BugFound(f"{mode}: expected {expected}, actual {actual}")
            reader.execute("COMMIT")


run_reproduction(reproduce_bug)
