"""An autocommit query with FOR UPDATE in a subquery gets 40001 at every prompt retry.

--control runs the same query between BEGIN and COMMIT.
"""
import contextlib
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

QUERY = "SELECT sum(total) FROM (SELECT total FROM counters FOR UPDATE) AS locked"
MAX_ATTEMPT_COUNT = 50


def update_counter(connection):
    while not connection.closed:
        with contextlib.suppress(psycopg.Error):
            connection.execute("UPDATE counters SET total = total + 1 WHERE id = 1")


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2) as cluster:
        client = cluster.open_connection(0)
        client.execute("CREATE TABLE counters (id int PRIMARY KEY, total int); "
                       "INSERT INTO counters SELECT i, 0 FROM generate_series(1, 60000) i")
        for index in range(4):
            connection = cluster.open_connection(index % 2)
            threading.Thread(target=update_counter, args=(connection,)).start()
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with client.transaction() if options.control else contextlib.nullcontext():
                    client.execute(QUERY)
                print(f"attempt {attempt_index + 1} committed")
                return
        raise BugFound(f"all {MAX_ATTEMPT_COUNT} attempts got 40001")


run_reproduction(reproduce_bug)
