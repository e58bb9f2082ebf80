"""WAIT1, WAIT12: a COPY gets 40001 at COMMIT because its trigger has read a row that then changes.

All sessions have quorate.on_conflict = wait. A block writes, and then loads rows by COPY FROM,
whose trigger looks up a rate. A second session updates that rate and commits. Nobody waits, and
PostgreSQL commits both.

Trigger: the rows arrive by COPY FROM. --control sends the same row by INSERT.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE rates (id int PRIMARY KEY, cents int); INSERT INTO rates VALUES (1, 100);
CREATE TABLE imports (id int PRIMARY KEY);
CREATE TABLE parcels (id int PRIMARY KEY, cents int);
CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.cents := (SELECT cents FROM rates WHERE id = 1); RETURN NEW; END $$;
CREATE TRIGGER set_price BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION set_price()"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        loader, rival = (cluster.open_connection(index, options="-c quorate.on_conflict=wait")
                         for index in (0, 1))
        try:
            loader.execute("BEGIN")
            loader.execute("INSERT INTO imports VALUES (1)")
            if options.control:
                loader.execute("INSERT INTO parcels (id) VALUES (1)")
            else:
                with loader.cursor().copy("COPY parcels (id) FROM STDIN") as copy:
                    copy.write_row([1])
            rival.execute("UPDATE rates SET cents = cents + 1 WHERE id = 1")
            loader.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            message = error.diag.message_primary
            raise BugFound(f"expected both commits, got 40001: {message}") from None


run_reproduction(reproduce_bug)
