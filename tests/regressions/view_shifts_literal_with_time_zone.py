"""SQL-6 remains: a view changes a literal with a UTC offset that BETWEEN reads in two types.

As a date or timestamp, the literal ignores its offset. The view stores the timestamptz text in
another offset, whose date and time differ. Expected: the view returns the rows of its own query,
as in PostgreSQL. --control writes the two comparisons separately.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

LITERAL = "'2020-01-01 00:30 +02'"


def reproduce_bug(options: argparse.Namespace) -> None:
    condition = (
        f"{LITERAL} >= first_day AND {LITERAL} <= expires_at" if options.control
        else f"{LITERAL} BETWEEN first_day AND expires_at")
    query = f"SELECT id FROM tariffs WHERE {condition}"
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        session = cluster.open_connection()
        session.execute(f"""
            SET TimeZone = 'UTC';
            CREATE TABLE tariffs (id int, first_day date, expires_at timestamptz);
            INSERT INTO tariffs VALUES (1, '2020-01-01', '2021-01-01');
            CREATE VIEW valid_tariffs AS {query}""")
        expected_rows = session.execute(query).fetchall()
        actual_rows = session.execute("SELECT id FROM valid_tariffs").fetchall()
        definition = session.execute("SELECT pg_get_viewdef('valid_tariffs')").fetchone()[0]
    if actual_rows != expected_rows:
        raise BugFound(f"expected {expected_rows}, actual {actual_rows} from {definition}")


run_reproduction(reproduce_bug)
