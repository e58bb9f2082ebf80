import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.types.json import Jsonb

from samples import SAMPLES


@pytest.fixture
def connection(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        yield connection


def get_depot_names(connection):
    return [name for name, in connection.execute("SELECT name FROM depots ORDER BY name")]


@pytest.mark.parametrize("binary", [False, True])
def test_values_round_trip(connection, binary):
    placeholder = "%b" if binary else "%t"
    for type_name, value in SAMPLES:
        cursor = connection.execute(f"SELECT {placeholder}::{type_name}", [value], binary=binary)
        assert cursor.fetchone() == (value,), type_name
    document = {"route": [1, 2.5, None], "fragile": True}
    cursor = connection.execute(f"SELECT {placeholder}", [Jsonb(document)], binary=binary)
    assert cursor.fetchone() == (document,)


def test_repeated_statements_are_prepared_and_survive_a_rollback(connection):
    for _ in range(2):
        with connection.transaction(force_rollback=True):
            for weight in range(1, 11):
                connection.execute("INSERT INTO parcels (weight) VALUES (%s)", [weight])
            assert connection.execute("SELECT sum(weight) FROM parcels").fetchone() == (55,)


def test_executemany_is_atomic(connection):
    insert = "INSERT INTO depots (name) VALUES (%s)"
    names = [[f"depot {index}"] for index in range(5000)]
    with pytest.raises(psycopg.errors.UniqueViolation) as failure, connection.transaction():
        connection.cursor().executemany(insert, names + [["north"]])
    assert failure.value.diag.constraint_name == "depots_name_key"
    assert get_depot_names(connection) == ["north"]
    connection.cursor().executemany(insert, names)
    assert len(get_depot_names(connection)) == 5001


def test_savepoint_confines_a_failure(connection):
    with connection.transaction():
        connection.execute("INSERT INTO depots (name) VALUES ('south')")
        with pytest.raises(psycopg.errors.ForeignKeyViolation), connection.transaction():
            connection.execute("INSERT INTO parcels (depot_id) VALUES (-1)")
    assert get_depot_names(connection) == ["north", "south"]


def test_server_side_cursor(connection):
    with connection.transaction(), connection.cursor("numbers") as cursor:
        cursor.execute("SELECT n FROM generate_series(1, %s::int) n", [250])
        assert sum(number for number, in cursor) == 31375


def test_binary_copy(connection):
    rows = [(10, "south"), (11, "east")]
    with connection.cursor().copy("COPY depots FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "text"])
        for row in rows:
            copy.write_row(row)
    query = "SELECT * FROM depots WHERE id >= 10 ORDER BY id"
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows


def test_cancel(connection):
    is_finished = threading.Event()

    def cancel_until_finished():
        while not is_finished.wait(0.05):
            connection.cancel()

    canceler = threading.Thread(target=cancel_until_finished)
    canceler.start()
    try:
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT pg_sleep(600)")
    finally:
        is_finished.set()
        canceler.join()
    assert get_depot_names(connection) == ["north"]


def test_wrong_password(dsn):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(dsn, password="wrong")


@pytest.mark.parametrize("attributes", ["read-write", "primary"])
def test_every_writer_is_a_primary(dsn, attributes):
    with psycopg.connect(dsn, target_session_attrs=attributes) as connection:
        assert get_depot_names(connection) == ["north"]


def test_time_literal_is_read_when_its_statement_is_prepared(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        def select_now(prepare):
            query = "SELECT 'now'::timestamptz"
            return connection.execute(query, prepare=prepare, binary=True).fetchone()

        assert select_now(prepare=False) < select_now(prepare=False)
        assert select_now(prepare=True) == select_now(prepare=True)


def test_skip_locked_gives_each_job_to_one_worker(dsn, writers):
    job_count = 200

    def claim_jobs(writer):
        claim = ("UPDATE jobs SET is_claimed = true WHERE id = (SELECT id FROM jobs WHERE NOT "
                 "is_claimed ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id")
        with psycopg.connect(writer["dsn"], autocommit=True) as connection:
            return [job_id for job_id, in iter(lambda: connection.execute(claim).fetchone(), None)]

    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, is_claimed bool)")
        connection.execute(f"INSERT INTO jobs SELECT generate_series(1, {job_count}), false")
        with ThreadPoolExecutor() as executor:
            claimed_ids = sum(executor.map(claim_jobs, writers * 2), [])
        connection.execute("DROP TABLE jobs")
    assert sorted(claimed_ids) == list(range(1, job_count + 1))
