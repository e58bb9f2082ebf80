"""After one statement timeout, psycopg's executemany gets 26000 on that connection every time.

--control omits the slow parameter set.
"""
import psycopg
from harness import BugFound, run_reproduction, start_cluster

STATEMENT = "INSERT INTO totals SELECT count(*) FROM generate_series(1, %s::int)"


def execute_batch(connection, row_counts):
    """Returns the SQLSTATE of the failure, or None."""
    try:
        connection.cursor().executemany(STATEMENT, [(str(count),) for count in row_counts])
    except psycopg.Error as error:
        return error.sqlstate
    return None


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster:
        # 5 is psycopg's default prepare_threshold.
        client = cluster.open_connection(prepare_threshold=5)
        client.execute("CREATE TABLE totals (total bigint)")
        if not options.control:
            client.execute("SET statement_timeout = '500ms'")
            sqlstate = execute_batch(client, [1, 2 * 10**9])
            assert sqlstate == "57014", sqlstate
            client.execute("RESET statement_timeout")
        sqlstates = [execute_batch(client, [1, 2]) for _ in range(5)]
        if any(sqlstates):
            raise BugFound(f"expected five successful batches after the timeout, got {sqlstates}")


run_reproduction(reproduce_bug)
