"""FN10: a query without rows checks the domains of its PL/pgSQL targets unlike PostgreSQL 15.

- A row variable with a field of a NOT NULL domain gets 23502 from SELECT INTO or an empty FOR loop,
  if the query's column is absent or has the base type. IF NOT FOUND is never reached.
- A scalar variable of such a domain silently becomes NULL, if the query's column has that domain.

With --control, the query has a row.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

# The declaration, the statement, and the result of PostgreSQL 15 for an empty table.
CASES = [
    ("parcel parcels", "SELECT id INTO parcel FROM parcels", "success"),
    ("parcel parcels", "FOR parcel IN SELECT id, weight + 1 FROM parcels LOOP END LOOP", "success"),
    ("total grams := 1", "SELECT weight INTO total FROM parcels", "23502"),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE DOMAIN grams AS int NOT NULL")
        connection.execute("CREATE TABLE parcels (id int, weight grams)")
        if options.control:
            connection.execute("INSERT INTO parcels VALUES (1, 1)")
        failures = []
        for declaration, statement, expected in CASES[1:] if options.control else CASES:
            expected, actual = "success" if options.control else expected, "success"
            try:
                connection.execute(f"DO $$DECLARE {declaration}; BEGIN {statement}; END$$")
            except psycopg.Error as error:
                actual = str(error.sqlstate)
            if actual != expected:
                failures.append(f"\n  {statement}: expected {expected}, got {actual}")
        if failures:
            raise BugFound("".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
