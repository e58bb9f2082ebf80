"""A call of a role's temporary function with a non-constant default never equals itself.

GROUP BY, DISTINCT and DISTINCT ON on the call fail. PostgreSQL 15 and release 0.4.0 run them.

--control passes the argument that has the default.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

FUNCTION = """
    CREATE FUNCTION pg_temp.get_age(day date, today date DEFAULT current_date) RETURNS int
    LANGUAGE sql STABLE AS 'SELECT today - day'"""
QUERIES = [
    "SELECT {call}, count(*) FROM scans GROUP BY {call}",
    "SELECT DISTINCT {call} FROM scans ORDER BY {call}",
    "SELECT DISTINCT ON ({call}) day FROM scans ORDER BY {call}",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE USER depot PASSWORD 'depot'")
        depot = cluster.open_connection(user="depot", password="depot")
        depot.execute("CREATE TEMP TABLE scans (day date)")
        depot.execute("INSERT INTO scans VALUES ('2024-01-01'), ('2024-01-01'), ('2024-01-02')")
        depot.execute(FUNCTION)
        call = "pg_temp.get_age(day, current_date)" if options.control else "pg_temp.get_age(day)"
        failures = []
        for query in QUERIES:
            try:
                assert len(depot.execute(query.format(call=call)).fetchall()) == 2
            except psycopg.Error as error:
                failures.append(f"{query}: expected 2 rows, actual {error.sqlstate}")
        if failures:
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
