"""WAIT1, TXN4, RD6: a re-executed procedure's loop over FOR UPDATE gets rows that it has deleted.

A procedure merges duplicate parcels: it loops over `SELECT ... FOR UPDATE`, bills the row, and
deletes the other rows with its code. Outside a block, PostgreSQL 15 fetches one row at a time,
skips the deleted ones and bills 3 parcels. Quorate does so only in the first execution.

Trigger: quorate.on_conflict = wait, which executes a one-shot transaction that locks rows twice.
The control uses quorate.on_conflict = error.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, code int);
CREATE TABLE invoices (id serial PRIMARY KEY, parcel_id int);
INSERT INTO parcels SELECT n, (n + 1) / 2 FROM generate_series(1, 6) n;
CREATE PROCEDURE bill_parcels() LANGUAGE plpgsql AS $$
DECLARE parcel record;
BEGIN
    FOR parcel IN SELECT * FROM parcels ORDER BY id FOR UPDATE LOOP
        INSERT INTO invoices (parcel_id) VALUES (parcel.id);
        DELETE FROM parcels WHERE code = parcel.code AND id <> parcel.id;
    END LOOP;
END $$
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    policy = "error" if options.control else "wait"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection(options=f"-c quorate.on_conflict={policy}")
        connection.execute(SCHEMA)
        connection.execute("CALL bill_parcels()")
        billed, remaining = connection.execute(
            "SELECT ARRAY(SELECT parcel_id FROM invoices ORDER BY 1),"
            " ARRAY(SELECT id FROM parcels ORDER BY 1)"
        ).fetchone()
    if (billed, remaining) != ([1, 3, 5], [1, 3, 5]):
        raise BugFound(
            f"expected billed and remaining parcels [1, 3, 5], actual {billed} and {remaining}"
        )


run_reproduction(reproduce_bug)
