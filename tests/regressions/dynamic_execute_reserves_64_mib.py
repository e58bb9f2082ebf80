"""An EXECUTE of 1 MB counts as 66 MiB, so concurrent routines fail with 53200 (FN10, LIM4).

30 sessions each run one dynamic query with a literal of 1.1 MB, which takes 2 s. Their texts
have 33 MB, but the writer counts 2 GB, and refuses some. Release 0.4.0 runs them all.
The control passes the value with USING.
"""
import collections
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SESSION_COUNT = 30
SCHEMA = """
CREATE FUNCTION measure_document(body text) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE byte_count integer;
BEGIN
  {statement};
  RETURN byte_count;
END $$;
"""
TRIGGER = "EXECUTE format('SELECT length(%L) FROM pg_sleep(2)', body) INTO byte_count"
CONTROL = "EXECUTE 'SELECT length($1) FROM pg_sleep(2)' INTO byte_count USING body"


def call_routine(connection):
    try:
        with connection:
            connection.execute("SELECT measure_document(repeat('x', 1100000))")
        return "success"
    except psycopg.Error as error:
        return error.sqlstate


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA.format(statement=CONTROL if options.control else TRIGGER))
        connections = [cluster.open_connection() for _ in range(SESSION_COUNT)]
        with ThreadPoolExecutor(SESSION_COUNT) as executor:
            outcomes = collections.Counter(executor.map(call_routine, connections))
    if outcomes["success"] != SESSION_COUNT:
        raise BugFound(f"expected {SESSION_COUNT} successes, actual {dict(outcomes)}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
