"""Some subscripts of TG_ARGV itself do not start at 0, and a slice without an upper bound fails
(FN9).

Each case must give the result of PostgreSQL 15, or 0A000.

--control uses plain subscripts and a slice with both bounds.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

# The program, the program of --control, and the value that PostgreSQL 15 stores.
CASES = [
    (
        "NEW.body := array_to_string(TG_ARGV[1:], ',')",
        "NEW.body := array_to_string(TG_ARGV[1:2], ',')",
        "weight,status",
    ),
    (
        "TG_ARGV[1] := upper(TG_ARGV[1]); NEW.body := TG_ARGV[0] || ',' || TG_ARGV[1]",
        "NEW.body := TG_ARGV[0] || ',' || upper(TG_ARGV[1])",
        "audit,WEIGHT",
    ),
    (
        "DECLARE names ALIAS FOR TG_ARGV; BEGIN NEW.body := names[1] || ',' || TG_ARGV[2]; END",
        "NEW.body := TG_ARGV[1] || ',' || TG_ARGV[2]",
        "weight,status",
    ),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE messages (body text)")
        for program, control_program, expected in CASES:
            try:
                connection.execute(
                    f"""
                    CREATE OR REPLACE FUNCTION set_body() RETURNS trigger LANGUAGE plpgsql AS $$
                    BEGIN {control_program if options.control else program}; RETURN NEW; END $$;
                    CREATE OR REPLACE TRIGGER set_body BEFORE INSERT ON messages
                        FOR EACH ROW EXECUTE FUNCTION set_body('audit', 'weight', 'status')"""
                )
                cursor = connection.execute("INSERT INTO messages DEFAULT VALUES RETURNING body")
                actual = cursor.fetchall()[0][0]
            except psycopg.errors.FeatureNotSupported:
                continue
            except psycopg.DataError as error:
                actual = f"error {error.sqlstate}"
            if actual != expected:
                failures.append(f"{program}: expected {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
