"""A function that retries after lock_timeout got 40001 once it had run for 0.5 s.

All sessions have quorate.on_conflict = wait. A query over a table calls a function that updates a
held row, and sleeps and retries after lock_not_available. PostgreSQL applies the update after the
holder's commit, in a block and in autocommit mode.

Trigger: the holder commits after 1.2 s. In the control it commits after 0.2 s.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, hub_id int);
CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int);
INSERT INTO parcels VALUES (1, 1);
INSERT INTO hubs VALUES (1, 0);
CREATE FUNCTION count_parcel(hub_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL lock_timeout = 50;
  LOOP
    BEGIN
      UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = hub_id;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      PERFORM pg_sleep(0.05);
    END;
  END LOOP;
END $$
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        holder, caller = (
            cluster.open_connection(
                index, options="-c quorate.on_conflict=wait -c statement_timeout=60s"
            )
            for index in (0, 1)
        )
        holder.execute(SCHEMA)
        errors = []
        for form in ("block", "autocommit"):
            holder.execute("BEGIN")
            holder.execute("UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1")
            if form == "block":
                caller.execute("BEGIN")
            with concurrent.futures.ThreadPoolExecutor() as executor:
                future = executor.submit(caller.execute, "SELECT count_parcel(hub_id) FROM parcels")
                time.sleep(0.2 if options.control else 1.2)
                holder.execute("COMMIT")
                try:
                    future.result()
                except psycopg.errors.SerializationFailure as error:
                    errors.append(f"{form}: {error.diag.message_primary}")
            caller.execute("COMMIT")
        if errors:
            raise BugFound(f"expected no 40001, actual {errors}")


run_reproduction(reproduce_bug)
