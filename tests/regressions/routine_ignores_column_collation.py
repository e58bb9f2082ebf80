"""A value of a COLLATE "C" column follows the database's locale inside a routine.

docs/types.md says that such a column always follows C, so lower('É') is 'É', as in PostgreSQL. A
trigger that computes lower(NEW.code) stores 'é', and so does a function that gets the column. A
search for key = lower(code) then misses the row.

--control declares the column without COLLATE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    collation = "" if options.control else 'COLLATE "C"'
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"""
            CREATE TABLE depots (code text {collation}, key text);
            CREATE FUNCTION fold_case(code text) RETURNS text LANGUAGE sql IMMUTABLE
                AS 'SELECT lower(code)';
            CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN NEW.key := lower(NEW.code); RETURN NEW; END';
            CREATE TRIGGER set_key BEFORE INSERT ON depots
                FOR EACH ROW EXECUTE FUNCTION set_key();
            INSERT INTO depots VALUES ('É')""")
        expected, *actual = connection.execute(
            "SELECT lower(code), key, fold_case(code) FROM depots").fetchone()
        if actual != [expected, expected]:
            raise BugFound(f"expected {expected!r} from the trigger and the function, got {actual}")


run_reproduction(reproduce_bug)
