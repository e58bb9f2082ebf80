"""Documented declarations of PL/pgSQL are not enforced, or fail with another code than 0A000
(FN10).

Most cases concern variables of a composite type. Each must give the result of PostgreSQL 15, or
0A000.

--control runs the corresponding program for a scalar or an unqualified variable.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TYPE size AS (width int, height int);
    CREATE DOMAIN box_size AS size CHECK ((VALUE).width > 0);
    CREATE PROCEDURE measure_box(OUT result size) LANGUAGE plpgsql AS 'BEGIN result := (3, 4); END';
    CREATE PROCEDURE increment_count(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END'"""

# The subject, the program, the program of --control, and the result or SQLSTATE of PostgreSQL 15.
CASES = [
    (
        "CONSTANT row",
        "DECLARE s CONSTANT size := (1, 2); BEGIN s.width := 9; RETURN s; END",
        "DECLARE s CONSTANT int := 1; BEGIN s := 9; RETURN s; END",
        "22005",
    ),
    (
        "CONSTANT as an INOUT argument",
        "DECLARE n CONSTANT int := 1; BEGIN CALL increment_count(n); RETURN n; END",
        "DECLARE n CONSTANT int := 1; BEGIN n := n + 1; RETURN n; END",
        "22005",
    ),
    (
        "NOT NULL row",
        "DECLARE s size NOT NULL := (1, 2); BEGIN s := NULL; RETURN s; END",
        "DECLARE s int NOT NULL := 1; BEGIN s := NULL; RETURN s; END",
        "22004",
    ),
    (
        "%TYPE of a loop variable",
        (
            "DECLARE n numeric; BEGIN FOR n IN 1..1 LOOP DECLARE m n%TYPE := 1.4; BEGIN RETURN m;"
            " END; END LOOP; END"
        ),
        "DECLARE n int; m n%TYPE := 1.4; BEGIN RETURN m; END",
        "1",
    ),
    (
        "type of a record that holds a composite value",
        "DECLARE r record := (1, 2)::size; BEGIN RETURN pg_typeof(r); END",
        "DECLARE r size := (1, 2); BEGIN RETURN pg_typeof(r); END",
        "size",
    ),
    (
        "scale of a field of a copied record",
        (
            "DECLARE r record; s record; BEGIN SELECT 0::numeric(4, 1) AS n INTO r; s := r; s.n :="
            " 0.26; RETURN s.n; END"
        ),
        "DECLARE s record; BEGIN SELECT 0::numeric(4, 1) AS n INTO s; s.n := 0.26; RETURN s.n; END",
        "0.3",
    ),
    (
        "row as an OUT argument",
        "DECLARE s size; BEGIN CALL measure_box(s); RETURN s.width; END",
        "DECLARE n int := 2; BEGIN CALL increment_count(n); RETURN n; END",
        "3",
    ),
    (
        "field of an alias",
        "DECLARE s size; t ALIAS FOR s; BEGIN t.width := 5; RETURN s.width; END",
        "DECLARE s int; t ALIAS FOR s; BEGIN t := 5; RETURN s; END",
        "5",
    ),
    (
        "field of a variable with a label",
        "<<main>> DECLARE s size; BEGIN main.s.width := 5; RETURN s.width; END",
        "<<main>> DECLARE s int; BEGIN main.s := 5; RETURN s; END",
        "5",
    ),
    (
        "field of a domain",
        "DECLARE s box_size := (1, 2); BEGIN s.width := 5; RETURN s.width; END",
        "DECLARE s size := (1, 2); BEGIN s.width := 5; RETURN s.width; END",
        "5",
    ),
    (
        "%TYPE of a variable with a label",
        "<<main>> DECLARE n int; m main.n%TYPE := 5; BEGIN RETURN m; END",
        "DECLARE n int; m n%TYPE := 5; BEGIN RETURN m; END",
        "5",
    ),
    (
        "$0 of a polymorphic function",
        "DECLARE result ALIAS FOR $0; BEGIN result := 5; RETURN result; END",
        "DECLARE result ALIAS FOR $1; BEGIN result := 5; RETURN result; END",
        "5",
    ),
    (
        "assignment to a slice",
        "DECLARE a int[] := '{1,2}'; BEGIN a[2:2] := ARRAY[5]; RETURN a; END",
        "DECLARE a int[] := '{1,2}'; BEGIN a[2] := 5; RETURN a; END",
        "{1,5}",
    ),
    (
        "assignment to a jsonb key",
        "DECLARE j jsonb := '{}'; k text := 'n'; BEGIN j[k] := '5'; RETURN j[k]; END",
        "DECLARE j jsonb; k text := 'n'; BEGIN j := jsonb_build_object(k, 5); RETURN j[k]; END",
        "5",
    ),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        for index, (subject, program, control_program, expected) in enumerate(CASES):
            try:
                connection.execute(
                    f"CREATE FUNCTION run_case_{index}(anyelement) RETURNS anyelement"
                    f" LANGUAGE plpgsql AS $$ {control_program if options.control else program} $$"
                )
                actual = connection.execute(f"SELECT run_case_{index}(''::text)").fetchall()[0][0]
            except psycopg.DatabaseError as error:
                if error.sqlstate is None:
                    raise
                actual = error.sqlstate
            if actual not in (expected, "0A000"):
                failures.append(f"{subject}: expected {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
