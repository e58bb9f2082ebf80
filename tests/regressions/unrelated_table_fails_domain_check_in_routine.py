"""READ COMMITTED: an unrelated CREATE TABLE gave 40001 to a query whose routine tests a domain.

--control creates the table before the block.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels AS SELECT -1 AS weight;
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION is_valid(weight int) RETURNS bool LANGUAGE plpgsql AS $$
  BEGIN PERFORM count(*) FROM parcels; PERFORM weight::positive; RETURN true;
  EXCEPTION WHEN check_violation THEN RETURN false; END $$"""
# pg_sleep stands for the earlier rows of a long scan.
QUERY = "SELECT pg_sleep(1), is_valid(weight) FROM parcels"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        billing, migration = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(SCHEMA)
        timer = threading.Timer(0.3, migration.execute, ["CREATE TABLE depots ()"])
        timer.start()
        if options.control:
            timer.join()
        try:
            billing.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            billing.execute(QUERY)
        except psycopg.errors.SerializationFailure as error:
            raise BugFound("expected a result, got 40001") from error
        finally:
            timer.join()


run_reproduction(reproduce_bug)
