"""A BEFORE trigger that a foreign key action fires runs as the calling role.

The role may delete shipments, and has no privilege on their charges or on the archive. PostgreSQL
15 runs ON DELETE CASCADE, and the BEFORE triggers that it fires, as the owner of the referencing
table, so the DELETE succeeds. Quorate fails it with 42501.

--control grants INSERT on the archive to the role.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE shipments (id int PRIMARY KEY);
    CREATE TABLE charges (id int PRIMARY KEY, shipment_id int REFERENCES shipments
                          ON DELETE CASCADE);
    CREATE TABLE archived_charges (LIKE charges);
    CREATE FUNCTION archive_charge() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
      INSERT INTO archived_charges VALUES (OLD.*);
      RETURN OLD;
    END $$;
    CREATE TRIGGER archive_charge BEFORE DELETE ON charges
      FOR EACH ROW EXECUTE FUNCTION archive_charge();
    INSERT INTO shipments VALUES (1);
    INSERT INTO charges VALUES (1, 1);
    CREATE ROLE depot;
    GRANT SELECT, DELETE ON shipments TO depot"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if options.control:
            connection.execute("GRANT INSERT ON archived_charges TO depot")
        connection.execute("SET ROLE depot")
        try:
            connection.execute("DELETE FROM shipments WHERE id = 1")
        except psycopg.errors.InsufficientPrivilege as error:
            raise BugFound(f"expected DELETE 1, actual 42501: {error}") from None


run_reproduction(reproduce_bug)
