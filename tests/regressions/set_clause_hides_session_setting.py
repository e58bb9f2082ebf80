"""A SET in a function whose SET clause names the same setting applies only at the commit (FN15).

In PostgreSQL, a SET without LOCAL overrides the clause and stays in effect when the function
returns. Here the rest of the transaction uses the old value, so its write goes to the table of
another schema.

--control omits the SET clause.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE SCHEMA north; CREATE TABLE north.orders (id int);
            CREATE SCHEMA south; CREATE TABLE south.orders (id int);
            CREATE FUNCTION public.select_tenant(tenant text) RETURNS void LANGUAGE plpgsql
                {"" if options.control else "SET search_path = pg_catalog"} AS $$
            BEGIN
              PERFORM set_config('search_path', quote_ident(tenant), false);
            END $$""")
        connection.execute("SELECT public.select_tenant('north')")
        with connection.transaction():
            connection.execute("SELECT public.select_tenant('south')")
            connection.execute("INSERT INTO orders VALUES (1)")
        actual = connection.execute(
            "SELECT (SELECT count(*) FROM north.orders), (SELECT count(*) FROM south.orders)"
        ).fetchone()
        if actual != (0, 1):
            raise BugFound(f"row counts of (north, south): expected (0, 1), actual {actual}")


run_reproduction(reproduce_bug)
