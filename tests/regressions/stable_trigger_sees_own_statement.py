"""A STABLE function of a BEFORE trigger sees the rows that its own statement has changed.

--control computes the same value with a STABLE function in the SET clause.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE items (id int PRIMARY KEY, total int);"
            "INSERT INTO items VALUES (1, 1), (2, 2), (3, 3);"
            "CREATE FUNCTION get_total() RETURNS bigint STABLE LANGUAGE sql"
            " AS 'SELECT sum(total) FROM items';"
            "CREATE FUNCTION set_total() RETURNS trigger STABLE LANGUAGE plpgsql"
            " AS 'BEGIN NEW.total := get_total(); RETURN NEW; END'"
        )
        if not options.control:
            connection.execute(
                "CREATE TRIGGER set_total BEFORE UPDATE ON items"
                " FOR EACH ROW EXECUTE FUNCTION set_total()"
            )
        connection.execute(f"UPDATE items SET total = {'get_total()' if options.control else 0}")
        totals = [total for total, in connection.execute("SELECT total FROM items ORDER BY id")]
        if totals != [6, 6, 6]:
            raise BugFound(f"expected the totals [6, 6, 6], but got {totals}")


run_reproduction(reproduce_bug)
