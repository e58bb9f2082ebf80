"""PL/pgSQL stores an array beyond the limit of 2,000,000 elements, which COPY cannot load (LIM2,
BAK11).

An assignment to a[2100000] checks only the size in bytes. The row commits and COPY TO writes it,
but COPY FROM gives 54000, so neither a dump nor a logical backup of that table can be restored.
54000 at the assignment is the documented result.

--control assigns to a[2000000].
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE counters (items int[])")
        subscript = 2_000_000 if options.control else 2_100_000
        try:
            connection.execute(
                f"""DO $$DECLARE items int[] := '{{1}}'; BEGIN
                items[{subscript}] := 1;
                INSERT INTO counters VALUES (items);
                END$$"""
            )
        except psycopg.errors.ProgramLimitExceeded:
            return
        with connection.cursor().copy("COPY counters TO STDOUT") as copy:
            data = b"".join(map(bytes, copy))
        try:
            with connection.cursor().copy("COPY counters FROM STDIN") as copy:
                copy.write(data)
        except psycopg.errors.ProgramLimitExceeded as error:
            raise BugFound(
                "expected 54000 at the assignment, actual: the row has committed, and its"
                f" dump fails to load: {error.diag.message_primary}"
            ) from error


run_reproduction(reproduce_bug)
