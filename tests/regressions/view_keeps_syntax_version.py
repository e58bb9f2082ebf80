"""A view keeps its syntax version, and so its rows, in a dump and in a logical backup.

Each query has another result under version 1, which the views of release 0.4.0 have.
"""
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TYPE price AS (amount integer, currency text);
CREATE DOMAIN days AS interval day;
CREATE TABLE plans (id integer, delays days[]);
INSERT INTO plans VALUES (1, '{1}');
CREATE FUNCTION list_quotes() RETURNS TABLE (id integer, price price, note text)
  LANGUAGE sql AS $$ SELECT 1, '(5,EUR)'::public.price, 'express' $$;
CREATE FUNCTION list_plans() RETURNS SETOF plans LANGUAGE sql AS 'TABLE public.plans';
CREATE FUNCTION get_id(plan plans) RETURNS integer LANGUAGE sql AS 'SELECT plan.id';
CREATE VIEW items WITH (syntax_version = 1) AS SELECT count(item) FROM (
  SELECT p FROM list_plans() AS p UNION ALL SELECT q FROM unnest(ARRAY['(5,)'::price]) AS q
) AS s (item);
CREATE VIEW plan_ids WITH (syntax_version = 1) AS SELECT get_id(p) FROM list_plans() AS p;
"""
# The query, and its value under versions 1 and 2.
CASES = [
    ("SELECT remark FROM list_quotes() AS q (id, price, remark)", "EUR", "express"),
    ("SELECT (delays || '{90}')[2]::text FROM plans", "00:01:30", "90 days"),
    ("SELECT ROW(id)::text FROM plans WHERE false GROUP BY ROLLUP (ROW(id))", "()", None),
    ("SELECT column1::text FROM (SELECT 1 AS a) AS s, LATERAL (VALUES (s.*)) AS v", "(1)", "1"),
    ("SELECT (p).amount::text FROM unnest(ARRAY['(5,EUR)'::price]) AS p (currency, amount)",
     "EUR", "EUR"),
    ("SELECT to_json(p)::text FROM unnest(ARRAY['(5,)'::price]) AS p (a)",
     '{"a":5,"currency":null}', '{"amount":5,"currency":null}'),
]
CLEAR = "DROP SCHEMA public CASCADE; CREATE SCHEMA public"


def check_views(connection, stage: str) -> None:
    # Only version 1 accepts items. plan_ids needs no option in a dump.
    actual = connection.execute(
        "SELECT count, get_id, reloptions FROM items, plan_ids, pg_class WHERE relname = 'plan_ids'"
    ).fetchall()
    if actual != [(2, 1, None)]:
        raise BugFound(f"{stage}: expected [(2, 1, None)], actual {actual}")
    for index, (query, *values) in enumerate(CASES):
        for version, expected in enumerate(values, start=1):
            (actual,) = connection.execute(f'TABLE "{index} AS {version}"').fetchone()
            if actual != expected:
                raise BugFound(f"{stage}, version {version} of {query}: "
                               f"expected {expected}, actual {actual}")


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        dsn = cluster.dsns[0]
        connection.execute(SCHEMA)
        for index, (query, *_) in enumerate(CASES):
            connection.execute(f'CREATE VIEW "{index} AS 1" WITH (syntax_version = 1) AS {query}')
            connection.execute(f'CREATE VIEW "{index} AS 2" AS {query}')
        connection.execute("ALTER TABLE plans ADD note text")
        check_views(connection, "after the creation")

        backup_path = cluster.data_directory / "backup"
        subprocess.run([options.quorate, "backup", "--dsn", dsn, "--output", backup_path],
                       check=True, capture_output=True)
        connection.execute(CLEAR)
        subprocess.run([options.quorate, "restore", "--dsn", dsn, "--input", backup_path],
                       check=True, capture_output=True)
        check_views(connection, "after a restore")

        dump = subprocess.run(["pg_dump", dsn], check=True, capture_output=True).stdout
        connection.execute(CLEAR)
        subprocess.run(["psql", "-X", dsn], input=dump, check=True, capture_output=True)
        check_views(connection, "after a dump")


run_reproduction(reproduce_bug)
