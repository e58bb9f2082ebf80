"""A loop over an array of rows takes quadratic time if its body truncates a temporary table.

Each new catalog makes the variable convert all its rows, although their type is unchanged.
The timeout derives from the duration of the same loop without a use of the array.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels AS SELECT id, 'label' AS label FROM generate_series(1, 10000) id;
CREATE TEMPORARY TABLE scratch (id int)"""
LOOP = """
DO $$ DECLARE saved parcels[] := ARRAY(SELECT parcels FROM parcels);
BEGIN
  FOR step IN 1..cardinality(saved) LOOP
    TRUNCATE scratch;
    INSERT INTO scratch VALUES ({});
  END LOOP;
END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        start_time = time.monotonic()
        connection.execute(LOOP.format("step"))
        timeout_seconds = round(10 + 10 * (time.monotonic() - start_time))
        connection.execute(f"SET statement_timeout = '{timeout_seconds}s'")
        try:
            connection.execute(LOOP.format("(saved[step]).id"))
        except psycopg.errors.QueryCanceled as error:
            raise BugFound(f"expected 10,000 iterations within {timeout_seconds} s") from error


run_reproduction(reproduce_bug)
