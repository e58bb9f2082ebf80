"""In COPY, a STABLE function of a default sees the earlier rows of the same statement.

--control uses one INSERT.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE scans (id int PRIMARY KEY, batch int);"
            "CREATE FUNCTION get_next_batch() RETURNS int STABLE LANGUAGE sql"
            " AS 'SELECT coalesce(max(batch), 0) + 1 FROM scans';"
            "ALTER TABLE scans ALTER batch SET DEFAULT get_next_batch()"
        )
        if options.control:
            connection.execute("INSERT INTO scans (id) VALUES (1), (2), (3)")
        else:
            with connection.cursor().copy("COPY scans (id) FROM STDIN") as copy:
                copy.write("1\n2\n3\n")
        batches = [batch for batch, in connection.execute("SELECT batch FROM scans ORDER BY id")]
        if batches != [1, 1, 1]:
            raise BugFound(f"expected the batches [1, 1, 1], but got {batches}")


run_reproduction(reproduce_bug)
