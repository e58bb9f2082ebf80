"""CLI11: PostgreSQL's dump did not load if it cast a literal to a domain or to a table's row type.

DUMP has the expressions as pg_dump 15 prints them. --control omits those casts.
"""
import argparse
import re

import psycopg
from harness import BugFound, run_reproduction, start_cluster

DUMP = """
    SET search_path = '';
    SET check_function_bodies = false;
    CREATE TYPE public.stage AS ENUM ('new', 'paid');
    CREATE DOMAIN public.step AS public.stage;
    CREATE DOMAIN public.tag AS text;
    CREATE DOMAIN public.code AS character(3);
    CREATE TABLE public.hubs (id integer);
    CREATE FUNCTION public.get_id(public.hubs) RETURNS integer LANGUAGE sql AS 'SELECT $1.id';
    CREATE FUNCTION public.get_size(public.hubs) RETURNS integer LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION public.get_size(text) RETURNS integer LANGUAGE sql AS 'SELECT 2';
    CREATE TABLE public.routes (
        id integer DEFAULT public.get_id('(7)'::public.hubs),
        tags public.tag[], codes public.code[], steps public.step[],
        is_new boolean GENERATED ALWAYS AS ((steps = '{new}'::public.step[])) STORED,
        offset_of_b integer GENERATED ALWAYS AS (array_position(tags, ('b'::text)::public.tag))
            STORED,
        CONSTRAINT known_hub CHECK ((id <> public.get_id('(2)'::public.hubs))));
    CREATE UNIQUE INDEX routes_id ON public.routes (id)
        WHERE (codes @> '{"DE "}'::public.code[])"""
UPSERT = """
    INSERT INTO routes (tags, codes, steps) VALUES ('{a,b}', '{DE}', '{new}')
    ON CONFLICT (id) WHERE codes @> '{DE}' DO NOTHING RETURNING id, is_new, offset_of_b"""
OVERLOADED_CALL = """
    ALTER TABLE public.routes ALTER id SET DEFAULT public.get_size('(7)'::public.hubs)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        loader = cluster.open_connection()
        try:
            loader.execute(re.sub(r"::public\.\w+(\[\])?", "", DUMP) if options.control else DUMP)
        except psycopg.Error as error:
            raise BugFound(f"expected the dump to load, got {error.sqlstate}: {error}") from error
        connection = cluster.open_connection()
        results = [connection.execute(UPSERT).fetchall() for _ in range(2)]
        if results != [[(7, True, 2)], []]:
            raise BugFound(f"expected the row (7, True, 2) and then none, got {results}")
        try:
            loader.execute(OVERLOADED_CALL)
        except psycopg.errors.FeatureNotSupported:
            return
        raise BugFound("expected 0A000 for a cast that selects an overload, got no error")


run_reproduction(reproduce_bug)
