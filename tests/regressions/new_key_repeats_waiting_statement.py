"""WAIT2: an INSERT in a transaction block was executed again without a limit.

All sessions have quorate.on_conflict = wait. Each execution had another unique key, and so a new
lock, after which the reads of its trigger had to be current. They never were, because the trigger
reads a busy row. A generated key had that effect if the trigger changed its row. A setval, which
needs all locks first, must be reached too.

--control inserts constant keys.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE counters AS SELECT 0 AS total; CREATE SEQUENCE positions;
CREATE TABLE events (id serial PRIMARY KEY, token text UNIQUE, is_handled bool);
CREATE FUNCTION handle_event() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF NEW.token LIKE 'setval%' THEN PERFORM setval('positions', 5); RETURN NULL; END IF;
  IF NEW.token IS NULL THEN UPDATE events SET is_handled = true WHERE id = NEW.id; END IF;
  PERFORM total FROM counters; PERFORM pg_sleep(0.2);
  RETURN NULL; END$$;
CREATE TRIGGER on_event AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION handle_event()"""
SETTINGS = "-c quorate.on_conflict=wait -c statement_timeout=20s"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        session, rival = (cluster.open_connection(options=SETTINGS) for _ in range(2))
        session.execute(SCHEMA)
        finished = threading.Event()

        def update_counter() -> None:
            while not finished.wait(0.01):
                rival.execute("UPDATE counters SET total = total + 1")

        thread = threading.Thread(target=update_counter)
        thread.start()
        suffix = "''" if options.control else "clock_timestamp()"
        rows = [f"DEFAULT, 'read' || {suffix}", f"DEFAULT, 'setval' || {suffix}",
                "0" if options.control else "DEFAULT"]
        try:
            for row in rows:
                session.execute("BEGIN")
                try:
                    session.execute(f"INSERT INTO events VALUES ({row})")
                except psycopg.errors.QueryCanceled:
                    failures.append(row)
                session.execute("COMMIT")
        finally:
            finished.set()
            thread.join()
        row_count = session.execute("TABLE events").rowcount
    if failures or row_count != len(rows):
        raise BugFound(f"expected {len(rows)} rows, got {row_count}; these timed out: {failures}")


run_reproduction(reproduce_bug)
