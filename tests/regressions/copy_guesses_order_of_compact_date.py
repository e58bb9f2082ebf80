"""CLI10 (LEAD-13): without a chosen order, COPY reads the ambiguous date 020127 year first.

With --control, the same date has separators, and COPY refuses it with 22007.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    date_text = "02/01/27" if options.control else "020127"
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE invoices (due_date date)")
        try:
            with connection.cursor().copy("COPY invoices FROM STDIN (FORMAT csv)") as copy:
                copy.write(f"{date_text}\n")
        except psycopg.errors.InvalidDatetimeFormat:
            return
        rows = connection.execute("SELECT due_date::text FROM invoices").fetchall()
        raise BugFound(f"expected 22007 for {date_text}, but COPY stored {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
