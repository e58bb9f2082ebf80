"""In a view, a composite column of RETURNS TABLE is replaced by its fields.

So a column alias refers to another value than in PostgreSQL. The control runs the query directly.
"""
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TYPE price AS (amount integer, currency text);
CREATE FUNCTION list_quotes() RETURNS TABLE (id integer, price price, note text)
  LANGUAGE sql AS $$ SELECT 1, '(5,EUR)'::price, 'express' $$;
"""
QUERY = "SELECT remark FROM list_quotes() AS q (id, price, remark)"


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute(f"{SCHEMA} CREATE VIEW remarks AS {QUERY}")
        actual = connection.execute(QUERY if options.control else "TABLE remarks").fetchall()
    if actual != [("express",)]:
        raise BugFound(f"expected [('express',)], actual {actual}")


run_reproduction(reproduce_bug)
