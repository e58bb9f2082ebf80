"""quorate.on_conflict = wait, between the sessions of two writers."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from writer_faults import kill_writer, pause_writer

INCREMENT = "UPDATE parcels SET priority = priority + 1 WHERE id = %s RETURNING priority"


@pytest.fixture
def connect(dsn, writers):
    """Returns a function that opens a waiting connection to a writer. Parcels 1 to 3 exist."""
    connections = []

    def open_connection(writer_index, policy="wait"):
        connections.append(psycopg.connect(
            writers[writer_index]["dsn"], autocommit=True,
            options=f"-c quorate.on_conflict={policy}"))
        return connections[-1]

    open_connection(0).execute("INSERT INTO parcels (priority) VALUES (0), (0), (0)")
    yield open_connection
    for connection in connections:
        connection.close()


@pytest.fixture
def start_blocked(connect):
    """Returns a function that sends a statement through writer 1, and returns once it waits."""
    monitor = connect(1)
    executor = ThreadPoolExecutor()

    def start(connection, sql, *parameters):
        process_id = connection.info.backend_pid
        future = executor.submit(connection.execute, sql, parameters)
        while monitor.execute("SELECT pg_blocking_pids(%s)", [process_id]).fetchone() == ([],):
            assert not future.done(), f"{sql} did not wait"
        return future

    yield start
    executor.shutdown(wait=False)


def begin_holder(connection, parcel_id=1):
    connection.execute("BEGIN")
    connection.execute(INCREMENT, [parcel_id])
    return connection


def test_policy_sets_the_defaults_that_the_session_has_not_chosen(connect):
    def get_defaults(connection):
        return connection.execute("SELECT current_setting('transaction_isolation'), "
                                  "current_setting('quorate.read_consistency')").fetchone()

    connection = connect(0)
    assert get_defaults(connection) == ("read committed", "strong")
    connection.execute("SET default_transaction_isolation = 'repeatable read'")
    connection.execute("SET quorate.on_conflict = wait")
    assert get_defaults(connection) == ("repeatable read", "strong")
    connection.execute("RESET default_transaction_isolation")
    assert get_defaults(connection) == ("read committed", "strong")
    connection.execute("SET quorate.on_conflict = error")
    assert get_defaults(connection) == ("repeatable read", "session")


@pytest.mark.parametrize("is_interactive", [False, True])
def test_waiter_continues_on_the_commit_of_the_holder(connect, start_blocked, is_interactive):
    holder, waiter = begin_holder(connect(0)), connect(1)
    if is_interactive:
        waiter.execute("BEGIN")
    update = start_blocked(waiter, INCREMENT, 1)
    monitor = connect(1)
    holder_id, waiter_id = holder.info.backend_pid, waiter.info.backend_pid
    assert monitor.execute("SELECT pg_blocking_pids(%s)", [waiter_id]).fetchone() == ([holder_id],)
    assert monitor.execute(
        "SELECT locktype, relation::regclass::text, pid, granted FROM pg_locks ORDER BY granted"
    ).fetchall() == [("tuple", "parcels", waiter_id, False), ("tuple", "parcels", holder_id, True)]
    assert monitor.execute(INCREMENT, [2]).fetchone() == (1,)
    holder.commit()
    assert update.result().fetchone() == (2,)
    waiter.commit()


def test_repeatable_read_fails_only_if_the_holder_commits(connect, start_blocked):
    holder, waiter = connect(0), connect(1)
    for commits in (False, True):
        begin_holder(holder)
        waiter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        update = start_blocked(waiter, INCREMENT, 1)
        holder.execute("COMMIT" if commits else "ROLLBACK")
        assert isinstance(update.exception(), psycopg.errors.SerializationFailure) == commits
        waiter.commit()


def test_timeout_cancel_and_disconnection_end_a_wait(connect, start_blocked):
    holder, waiter = begin_holder(connect(0)), connect(1)
    with pytest.raises(psycopg.errors.LockNotAvailable):
        waiter.execute("SET LOCAL lock_timeout = 50; DELETE FROM parcels")
    update = start_blocked(waiter, INCREMENT, 1)
    waiter.cancel()
    assert isinstance(update.exception(), psycopg.errors.QueryCanceled)
    update = start_blocked(waiter, INCREMENT, 1)
    holder.close()
    assert update.result().fetchone() == (1,)


def test_one_session_of_a_deadlock_fails(connect, start_blocked):
    first, second = begin_holder(connect(1), 1), begin_holder(connect(0), 2)
    update = start_blocked(first, INCREMENT, 2)
    with pytest.raises(psycopg.errors.DeadlockDetected):
        second.execute(INCREMENT, [1])
    assert update.result().fetchone() == (1,)
    first.commit()


def test_repeated_statement_sends_its_notices_once(connect, start_blocked):
    holder, waiter = begin_holder(connect(0)), connect(1)
    notices = []
    waiter.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    waiter.execute("""CREATE OR REPLACE FUNCTION report(value int) RETURNS int LANGUAGE plpgsql
                      AS $$ BEGIN RAISE NOTICE 'value %', value; RETURN value; END $$""")
    waiter.execute("BEGIN")
    update = start_blocked(waiter, "UPDATE parcels SET priority = report(priority) WHERE id = 1")
    holder.commit()
    update.result()
    waiter.execute("COMMIT; DROP FUNCTION report")
    assert notices == ["value 1"]


def test_optimistic_session_neither_waits_nor_passes_a_holder_unnoticed(connect):
    holder, optimistic = connect(0), connect(1, "error")
    holder.execute("BEGIN")
    holder.execute("SELECT FROM depots FOR UPDATE")
    assert holder.execute("SELECT count(depot_id) FROM parcels").fetchone() == (0,)
    optimistic.execute("INSERT INTO parcels (depot_id) VALUES (1)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        holder.execute("UPDATE depots SET name = 'empty'")
        holder.commit()


def test_neither_kind_of_session_starves(connect):
    def increment_repeatedly(connection, is_interactive):
        commit_count = 0
        while min(commit_counts) < 20:
            try:
                if is_interactive:
                    begin_holder(connection).commit()
                else:
                    connection.execute(INCREMENT, [1])
                commit_count += 1
                commit_counts[connections.index(connection)] = commit_count
            except psycopg.errors.SerializationFailure:
                connection.rollback()
            assert time.monotonic() < deadline, commit_counts

    connections = [connect(index % 2, ("wait", "error")[index // 2 % 2]) for index in range(8)]
    commit_counts, deadline = [0] * len(connections), time.monotonic() + 60
    with ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(increment_repeatedly, connections, [False] * 4 + [True] * 4))
    assert connect(0).execute(INCREMENT, [1]).fetchone() == (sum(commit_counts) + 1,)


@pytest.mark.parametrize("inject_fault", ids=["kill", "pause"], argvalues=[
    kill_writer, lambda writer, _: pause_writer(writer)])
def test_waiter_continues_after_the_failure_of_the_holder(
        connect, start_blocked, writers, run_cluster_command, inject_fault):
    holder, waiter = connect(0), connect(1)
    holder.execute(INCREMENT, [1])
    begin_holder(holder)
    update = start_blocked(waiter, INCREMENT, 1)
    with inject_fault(writers[0], run_cluster_command):
        assert update.result(timeout=3).fetchone() == (2,)
    with pytest.raises(psycopg.OperationalError):
        holder.commit()
    assert waiter.execute(INCREMENT, [1]).fetchone() == (3,)


@pytest.mark.parametrize("is_interactive", [False, True])
def test_setval_waits_for_the_row_of_its_argument(connect, start_blocked, is_interactive):
    holder, waiter = connect(0), connect(1)
    holder.execute("UPDATE parcels SET priority = 99")
    begin_holder(holder)
    if is_interactive:
        waiter.execute("BEGIN")
    query = start_blocked(waiter, "SELECT setval('depots_id_seq', "
                                  "(SELECT priority FROM parcels WHERE id = 1 FOR UPDATE))")
    assert connect(1).execute("SELECT last_value <> 99 FROM depots_id_seq").fetchone() == (True,)
    holder.commit()
    assert query.result().fetchone() == (100,)
    waiter.commit()


@pytest.mark.parametrize("is_interactive", [False, True])
def test_deletion_of_a_parent_waits_for_that_of_its_child(connect, start_blocked, is_interactive):
    holder, waiter = connect(0), connect(1)
    holder.execute("CREATE TABLE labels (parcel_id bigint REFERENCES parcels)")
    holder.execute("INSERT INTO labels VALUES (1)")
    try:
        holder.execute("BEGIN; DELETE FROM labels")
        if is_interactive:
            waiter.execute("BEGIN")
        deletion = start_blocked(waiter, "DELETE FROM parcels WHERE id = 1")
        holder.commit()
        assert deletion.result().rowcount == 1
        waiter.commit()
    finally:
        holder.rollback()
        holder.execute("DROP TABLE labels")


def test_first_clock_read_under_a_lock_causes_no_conflict(connect, start_blocked):
    holder, waiter = begin_holder(connect(0)), connect(1)
    waiter.execute("BEGIN")
    update = start_blocked(waiter, INCREMENT + ", clock_timestamp()", 1)
    holder.commit()
    assert update.result().fetchone()[0] == 2
    waiter.commit()
