"""Under READ COMMITTED, a LOOP that fetches from a cursor counted as polling, and got 40001.

The function writes a row, and then looks up the same rate for each row of its cursor, for over
1.5 s. It started over as an interactive transaction, and every attempt lost to an insert into the
cursor's table. PostgreSQL 15 commits the first attempt.

A loop with a counter did the same. --control uses FOR.
"""
import argparse
import threading

from harness import BugFound, run_reproduction, start_cluster
from psycopg import Connection, errors

# The inner loop stands for the computation of a price. It takes 1 ms on any machine.
SCHEMA = """
    CREATE TABLE parcels (id serial PRIMARY KEY, weight int);
    INSERT INTO parcels (weight) SELECT 1 FROM generate_series(1, 2500);
    CREATE TABLE rates (id int PRIMARY KEY, price int); INSERT INTO rates VALUES (1, 2);
    CREATE TABLE billing_runs (total bigint)"""
FUNCTION = """
    CREATE OR REPLACE FUNCTION bill_parcels() RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE
      parcel_cursor CURSOR FOR SELECT weight FROM parcels;
      parcel record; unit_price int; amount bigint := 0; deadline timestamptz;
      parcel_count int := 0;
    BEGIN
      INSERT INTO billing_runs VALUES (NULL);
      {loop_start}
        SELECT price INTO unit_price FROM rates WHERE id = 1;
        deadline := clock_timestamp() + interval '1 ms';
        WHILE clock_timestamp() < deadline LOOP END LOOP;
        amount := amount + parcel.weight * unit_price;
      END LOOP;
      UPDATE billing_runs SET total = amount WHERE total IS NULL;
      RETURN amount;
    END$$"""
FETCH_LOOP = "OPEN parcel_cursor; LOOP FETCH parcel_cursor INTO parcel; EXIT WHEN NOT FOUND;"
COUNTER_LOOP = """SELECT weight INTO parcel FROM parcels ORDER BY id DESC LIMIT 1;
    WHILE parcel_count < 2500 LOOP parcel_count := parcel_count + 1;"""
FOR_LOOP = "FOR parcel IN SELECT weight FROM parcels LOOP"
ATTEMPT_COUNT = 4


def try_billing(connection: Connection) -> bool:
    try:
        connection.execute("SELECT bill_parcels()")
    except errors.SerializationFailure:
        return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        depot, billing = cluster.open_connection(0), cluster.open_connection(1)
        depot.execute(SCHEMA)
        billing.execute("SET default_transaction_isolation = 'read committed'")
        stop_event = threading.Event()

        def insert_parcels() -> None:
            while not stop_event.wait(0.1):
                depot.execute("INSERT INTO parcels (weight) VALUES (0)")

        thread = threading.Thread(target=insert_parcels)
        thread.start()
        try:
            for loop_start in [FOR_LOOP] if options.control else [FETCH_LOOP, COUNTER_LOOP]:
                billing.execute(FUNCTION.format(loop_start=loop_start))
                if not any(try_billing(billing) for _ in range(ATTEMPT_COUNT)):
                    raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts "
                                   f"of {loop_start!r}")
        finally:
            stop_event.set()
            thread.join()


run_reproduction(reproduce_bug)
