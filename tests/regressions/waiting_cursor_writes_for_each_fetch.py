"""Under on_conflict = wait, each FETCH of a locking cursor runs the writes of only its own rows.

A handler in the function must not hide its write from the test for side effects at DECLARE.

--control uses on_conflict = error.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY);
    INSERT INTO parcels SELECT generate_series(1, 5);
    CREATE TABLE charges (parcel_id int, note text);
    CREATE FUNCTION add_charge(id int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
      INSERT INTO charges VALUES (id, current_setting('app.note'));
      RETURN id;
    EXCEPTION WHEN OTHERS THEN RETURN 0;
    END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        policy = "error" if options.control else "wait"
        connection = cluster.open_connection(options=f"-c quorate.on_conflict={policy}")
        connection.execute(SCHEMA)
        connection.execute("BEGIN")
        connection.execute("DECLARE batch CURSOR FOR SELECT add_charge(id) FROM parcels FOR UPDATE")
        rows = []
        for note, row_count in (("first", 1), ("later", 2)):
            connection.execute(f"SET LOCAL app.note = '{note}'")
            rows += connection.execute(f"FETCH {row_count} batch").fetchall()
        connection.execute("COMMIT")
        actual = (rows, connection.execute("TABLE charges ORDER BY 1").fetchall())
        expected = ([(1,), (2,), (3,)], [(1, "first"), (2, "later"), (3, "later")])
        if actual != expected:
            raise BugFound(f"expected the rows and charges {expected}, actual {actual}")


run_reproduction(reproduce_bug)
