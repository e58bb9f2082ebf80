"""CLI11: PostgreSQL's dump still does not load some casts of a literal to a domain or a row type.

STATEMENTS have the expressions as pg_dump 15 prints them. --control omits those casts.
"""
import argparse
import re

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    SET search_path = '';
    SET check_function_bodies = false;
    CREATE DOMAIN public.code AS character varying(3);
    CREATE TABLE public.hubs (id integer, codes public.code[]);
    CREATE FUNCTION public.get_id(public.hubs) RETURNS integer LANGUAGE sql AS 'SELECT $1.id';
    CREATE FUNCTION public.skip_row() RETURNS trigger
      LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"""
STATEMENTS = [
    "CREATE INDEX ON public.hubs (array_position(codes, ('b'::character varying)::public.code))",
    "CREATE VIEW public.hub_ids AS SELECT public.get_id('(8,)'::public.hubs) AS get_id",
    "CREATE TABLE public.routes (id integer DEFAULT public.get_id(NULL::public.hubs))",
    """CREATE TRIGGER skip_row BEFORE INSERT ON public.hubs FOR EACH ROW
       WHEN ((new.id = public.get_id('(1,)'::public.hubs))) EXECUTE FUNCTION public.skip_row()""",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    errors = {}
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        loader = cluster.open_connection()
        loader.execute(SCHEMA)
        for sql in STATEMENTS:
            try:
                loader.execute(re.sub(r"::public\.\w+", "", sql) if options.control else sql)
            except psycopg.Error as error:
                errors[sql.split()[1]] = error.sqlstate
    if errors:
        raise BugFound(f"expected every statement to load, got {errors}")


run_reproduction(reproduce_bug)
