"""P3, TXN19: with replay, a query returns a row that an acknowledged commit had already changed.

A READ COMMITTED block in strong mode has a kept snapshot. After another session's UPDATE, it copies
the row into a temporary table, or a trigger copies it into a setting. The next query returns the
outdated copy without 40001.

Trigger: the copy is not in a permanent table. --control uses a permanent table, which gives 40001.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE rates (cents int); INSERT INTO rates VALUES (0);
CREATE TABLE runs (id serial PRIMARY KEY); CREATE TABLE permanent_copy (cents int);
CREATE SEQUENCE unrelated; CREATE TABLE quotes (id serial PRIMARY KEY);
CREATE FUNCTION store_rate() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('app.cents', cents::text, true) FROM rates; RETURN NEW; END $$;
CREATE TRIGGER store_rate BEFORE INSERT ON quotes FOR EACH ROW EXECUTE FUNCTION store_rate()"""
CASES = [("INSERT INTO temporary_copy TABLE rates", "TABLE temporary_copy"),
         ("INSERT INTO quotes DEFAULT VALUES", "SELECT current_setting('app.cents')::int")]
CONTROL_CASES = [("INSERT INTO permanent_copy TABLE rates", "TABLE permanent_copy")]
SETTINGS = "-c quorate.on_conflict=replay -c quorate.read_consistency=strong"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        rival = cluster.open_connection(1)
        rival.execute(SCHEMA)
        session = cluster.open_connection(0, options=SETTINGS)
        session.execute("CREATE TEMP TABLE temporary_copy (cents int)")
        for cents, (write, query) in enumerate(CONTROL_CASES if options.control else CASES, 1):
            session.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            session.execute("INSERT INTO runs DEFAULT VALUES")
            rival.execute("SELECT setval('unrelated', 5)")
            rival.execute(f"UPDATE rates SET cents = {cents}")
            try:
                session.execute(write)
                if (rows := session.execute(query).fetchall()) != [(cents,)]:
                    failures.append(f"{query}: expected {cents} or 40001, got {rows}")
            except psycopg.errors.SerializationFailure:
                pass
            session.execute("ROLLBACK")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
