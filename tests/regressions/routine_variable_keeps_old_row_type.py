"""READ COMMITTED: a function under a scan compared values of two definitions of a row type.

Its query has the catalog after a concurrent ADD COLUMN, but a record variable or a later expression
has the one before. The parcel is archived under either definition.

--control commits the ALTER TABLE before the block.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE parcels (id int, weight int);
CREATE TABLE requests AS SELECT '{"id": 1, "weight": 20}'::jsonb AS payload;
CREATE TABLE archive AS TABLE requests"""
FUNCTION = """
CREATE FUNCTION is_archived(parcel parcels) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE item record; image jsonb;
BEGIN {}; END $$"""
ARCHIVE = "FROM archive, jsonb_populate_record(NULL::parcels, payload) archived"
BODIES = {
    "typed record": f"item := parcel; RETURN EXISTS (SELECT {ARCHIVE} WHERE archived = item)",
    "nested row": f"""SELECT parcel AS content INTO item;
                      RETURN EXISTS (SELECT {ARCHIVE} WHERE archived = item.content)""",
    "later expression": f"""SELECT to_jsonb(archived) INTO image {ARCHIVE};
                            RETURN image = to_jsonb(parcel)""",
}
# pg_sleep stands for the earlier rows of a long scan.
QUERY = """SELECT pg_sleep(1), is_archived(parcel)
           FROM requests, jsonb_populate_record(NULL::parcels, payload) parcel"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        billing, migration = cluster.open_connection(0), cluster.open_connection(1)
        for name, body in BODIES.items():
            migration.execute(f"{SCHEMA}; {FUNCTION.format(body)}")
            timer = threading.Timer(0.3, migration.execute, ["ALTER TABLE parcels ADD note text"])
            timer.start()
            if options.control:
                timer.join()
            try:
                billing.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                [(_, is_archived)] = billing.execute(QUERY).fetchall()
                billing.execute("COMMIT")
                if not is_archived:
                    failures.append(name)
            except psycopg.errors.SerializationFailure:
                billing.execute("ROLLBACK")
            timer.join()
    if failures:
        raise BugFound(f"expected true or 40001, got false for {failures}")


run_reproduction(reproduce_bug)
