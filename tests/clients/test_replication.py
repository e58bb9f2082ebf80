"""PostgreSQL subscribes to Quorate, and pg_recvlogical and psycopg follow its change feed.

QUORATE_SUBSCRIBER_PROGRAMS names the directory of another PostgreSQL version's programs.
"""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from writer_faults import retry_until_success

sys.path.append(str(Path(__file__).parents[2] / "benchmarks"))
from servers import POSTGRESQL_PROGRAMS, PostgresqlOptions, start_postgresql  # noqa: E402

PROGRAMS = Path(os.environ.get("QUORATE_SUBSCRIBER_PROGRAMS", POSTGRESQL_PROGRAMS))
# Above the ports of the cluster, and within the range of base_port.
POSTGRESQL_PORT_OFFSET = 92
ACCOUNT_COUNT = 50

BANK_SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, transfer_count int NOT NULL);
CREATE TABLE transfers (id bigserial PRIMARY KEY, source int NOT NULL, note text);
CREATE TABLE badges (id int PRIMARY KEY, holder int NOT NULL UNIQUE);
"""
BANK_VIOLATIONS = """
SELECT (SELECT sum(balance) FROM accounts) <> 0,
       (SELECT sum(transfer_count) FROM accounts) <> (SELECT count(*) FROM transfers)
"""
TYPES_SCHEMA = """
CREATE TYPE mood AS ENUM ('calm', 'tense');
CREATE TYPE pair AS (number int, label text);
CREATE DOMAIN weight AS numeric(8, 2);
CREATE SCHEMA archive;
CREATE TABLE archive."Typed rows" (
    id numeric PRIMARY KEY, body text, tags text[], document jsonb, moods mood[], both_parts pair,
    load weight, seen timestamptz, span interval, raw bytea, ratio float8, flag boolean,
    position pg_lsn, doubled numeric GENERATED ALWAYS AS (id * 2) STORED);
CREATE TABLE keyless (number int, body text);
ALTER TABLE keyless REPLICA IDENTITY FULL;
CREATE TABLE coded (id int PRIMARY KEY, code text NOT NULL, region int NOT NULL, amount int);
CREATE UNIQUE INDEX coded_by_code ON coded (region, code);
ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_by_code;
"""
TYPED_ROWS = """
INSERT INTO archive."Typed rows"
SELECT n, repeat(md5(n::text), n * 40), ARRAY['a', NULL, 'b c'], jsonb_build_object('n', n),
       '{{calm,tense}}', ROW(n, 'it''s')::pair, n / 3.0, '2027-01-02 03:04:05.6+01', '1 mon 2 s',
       '\\x00ff', n / 7.0, n % 2 = 0, '1/AB'
FROM generate_series({}, {}) n
"""
TYPED_TABLES = ['archive."Typed rows"', "keyless", "coded"]


def wait_until(predicate, timeout_seconds=90):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def execute(dsn, sql):
    """Returns the rows of the last statement, if it has any."""
    with psycopg.connect(dsn, autocommit=True, options="-c TimeZone=UTC") as connection:
        cursor = connection.execute(sql)
        while cursor.nextset():
            pass
        return cursor.fetchall() if cursor.description else None


def read_tables(dsn, names):
    return [sorted(execute(dsn, f"SELECT md5(t::text) FROM {name} t")) for name in names]


def make_multi_host_dsn(writers):
    ports = [conninfo_to_dict(writer["dsn"])["port"] for writer in writers]
    return make_conninfo(writers[0]["dsn"], host=",".join(["127.0.0.1"] * len(ports)),
                         port=",".join(ports), connect_timeout=2)


@pytest.fixture
def publisher(empty_database):
    yield empty_database
    wait_until(lambda: not execute(empty_database, "TABLE pg_stat_replication"))
    execute(empty_database, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    for name, in execute(empty_database, "SELECT pubname FROM pg_publication"):
        execute(empty_database, f"DROP PUBLICATION {name}")


@pytest.fixture
def subscriber(base_port, publisher):
    options = PostgresqlOptions(
        programs=PROGRAMS, standby_count=0, shared_buffers_mb=32, wal_mb=128,
        settings="fsync = off\nwal_retrieve_retry_interval = 100ms\nlog_min_messages = warning\n"
                 "wal_receiver_status_interval = 1s\nwal_level = logical")
    with start_postgresql(base_port + POSTGRESQL_PORT_OFFSET, options) as server:
        yield f"{server.list_dsns()[0]} dbname=quorate"
        log = (server.directory / "node0.log").read_text()
        print(log[-4000:])
        assert "duplicate key" not in log and "conflict detected" not in log


def subscribe(subscriber, dsn, options="binary = false"):
    execute(subscriber, f"CREATE SUBSCRIPTION copy CONNECTION '{dsn}' PUBLICATION everything "
                        f"WITH ({options})")


def is_synchronized(subscriber):
    return not execute(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'")


def wait_for_subscriber(publisher, subscriber):
    wait_until(lambda: is_synchronized(subscriber))
    (position,), = execute(publisher, "SELECT pg_current_wal_lsn()")
    wait_until(lambda: execute(
        publisher, f"SELECT 1 FROM pg_stat_replication WHERE replay_lsn >= '{position}'"))


def make_bank_statements():
    source, target = random.sample(range(ACCOUNT_COUNT), 2)
    if random.random() < 0.2:
        # A holder moves between rows, so a wrong order violates the subscriber's unique index.
        return [f"DELETE FROM badges WHERE holder = {source % 5} OR id = {target}",
                f"INSERT INTO badges VALUES ({target}, {source % 5})"]
    return [f"UPDATE accounts SET balance = balance - 7, transfer_count = transfer_count + 1 "
            f"WHERE id = {source}",
            f"UPDATE accounts SET balance = balance + 7 WHERE id = {target}",
            f"INSERT INTO transfers (source, note) VALUES ({source}, repeat('x', {target * 100}))"]


def run_bank_client(dsn, stop):
    while not stop.is_set():
        try:
            with psycopg.connect(dsn, autocommit=True, connect_timeout=2) as connection:
                while not stop.wait(0.002):
                    statements = make_bank_statements()
                    if random.random() < 0.7:
                        connection.execute(";".join(statements))
                        continue
                    with connection.transaction(force_rollback=random.random() < 0.2):
                        for statement in statements:
                            connection.execute(statement)
        except (psycopg.OperationalError, psycopg.errors.UniqueViolation):
            time.sleep(0.01)


def test_subscription_survives_the_loss_of_writers_and_of_a_zone(
        publisher, subscriber, writers, run_cluster_command):
    for dsn in publisher, subscriber:
        execute(dsn, BANK_SCHEMA)
    execute(publisher, f"INSERT INTO accounts SELECT generate_series(0, {ACCOUNT_COUNT - 1}), 0, 0")

    def check_subscriber(seconds):
        deadline = time.monotonic() + seconds
        with psycopg.connect(subscriber, autocommit=True) as connection:
            while time.monotonic() < deadline:
                assert connection.execute(BANK_VIOLATIONS).fetchone() == (False, False)
                time.sleep(0.01)

    def kill_nodes(is_selected):
        for node in json.loads(run_cluster_command("status", "--json"))["nodes"]:
            if is_selected(node):
                os.kill(node["pid"], signal.SIGKILL)

    def count_transfers():
        return execute(subscriber, "SELECT count(*) FROM transfers")[0][0]

    stop = threading.Event()
    with ThreadPoolExecutor(2 * len(writers)) as executor:
        clients = [executor.submit(run_bank_client, writer["dsn"], stop) for writer in 2 * writers]
        try:
            execute(publisher, "CREATE PUBLICATION everything FOR ALL TABLES")
            subscribe(subscriber, make_multi_host_dsn(writers))
            wait_until(lambda: is_synchronized(subscriber))
            # The subscriber connects to the first writer that is alive.
            for is_selected in (lambda node: node["name"] == writers[0]["name"],
                                lambda node: node["zone"] == writers[1]["zone"]):
                check_subscriber(1)
                kill_nodes(is_selected)
                check_subscriber(2)
                wait_until(lambda count=count_transfers(): count_transfers() > count + 20)
                run_cluster_command("start")
        finally:
            stop.set()
        for client in clients:
            client.result()
    retry_until_success(lambda: wait_for_subscriber(publisher, subscriber))
    names = ["accounts", "transfers", "badges"]
    assert read_tables(subscriber, names) == read_tables(publisher, names)
    print("transfers:", count_transfers())
    execute(subscriber, "DROP SUBSCRIPTION copy")
    assert execute(publisher, "TABLE pg_replication_slots") == []


@pytest.mark.parametrize("options", ["binary = false", "binary = true, streaming = on"])
def test_subscription_follows_types_identities_and_schema_changes(publisher, subscriber, options):
    for dsn in publisher, subscriber:
        execute(dsn, TYPES_SCHEMA)
    execute(publisher, TYPED_ROWS.format(1, 5))
    execute(publisher, "CREATE PUBLICATION everything FOR TABLE keyless, TABLES IN SCHEMA archive")
    subscribe(subscriber, publisher, options)
    wait_for_subscriber(publisher, subscriber)
    execute(publisher, "INSERT INTO coded SELECT n, n::text, n % 3 FROM generate_series(1, 9) n")
    execute(publisher, "ALTER PUBLICATION everything ADD TABLE coded")
    execute(subscriber, "ALTER SUBSCRIPTION copy REFRESH PUBLICATION")
    wait_for_subscriber(publisher, subscriber)
    execute(subscriber, "ALTER TABLE keyless ADD extra int DEFAULT 7")
    for sql in [
            TYPED_ROWS.format(6, 12),
            'UPDATE archive."Typed rows" SET id = id + 100, flag = NULL WHERE id % 3 = 0',
            'DELETE FROM archive."Typed rows" WHERE id IN (1, 7)',
            "UPDATE coded SET id = id + 10, amount = 1",
            "UPDATE coded SET code = code || 'x' WHERE region = 1",
            "DELETE FROM coded WHERE region = 2",
            "INSERT INTO keyless VALUES (0, 'truncated')",
            # 20 MB of changes, which is more than a transaction keeps in memory.
            "BEGIN; TRUNCATE keyless; "
            "INSERT INTO keyless SELECT n, repeat('y', 10000) FROM generate_series(1, 1000) n; "
            "SAVEPOINT undone; INSERT INTO keyless TABLE keyless; ROLLBACK TO undone; "
            "INSERT INTO keyless VALUES (NULL, NULL), (NULL, NULL); COMMIT",
            "ALTER TABLE keyless ADD extra int DEFAULT 7",
            "UPDATE keyless SET extra = 8 WHERE number < 4",
            "DELETE FROM keyless WHERE number = 5 OR number IS NULL"]:
        execute(publisher, sql)
    wait_for_subscriber(publisher, subscriber)
    assert read_tables(subscriber, TYPED_TABLES) == read_tables(publisher, TYPED_TABLES)
    execute(subscriber, "DROP SUBSCRIPTION copy")


def test_subscription_gets_only_the_filtered_rows_and_listed_columns(publisher, subscriber):
    for dsn in publisher, subscriber:
        execute(dsn, "CREATE TABLE orders (id int PRIMARY KEY, secret text, amount int)")
    insertion = "INSERT INTO orders SELECT n, 'hidden', 0 FROM generate_series({}, {}) n"
    execute(publisher, insertion.format(1, 20))
    execute(publisher, "CREATE PUBLICATION everything FOR TABLE orders (id, amount) "
                       "WHERE (id % 3 = 0)")
    subscribe(subscriber, publisher)
    wait_for_subscriber(publisher, subscriber)
    for sql in [insertion.format(21, 40), "UPDATE orders SET amount = id",
                # Rows enter the filter, leave it, and move within and outside it.
                "UPDATE orders SET id = id + 99 + id % 2 * 100",
                "DELETE FROM orders WHERE id > 220"]:
        execute(publisher, sql)
    wait_for_subscriber(publisher, subscriber)
    assert execute(subscriber, "TABLE orders ORDER BY id") == execute(
        publisher, "SELECT id, NULL, amount FROM orders WHERE id % 3 = 0 ORDER BY id")
    execute(subscriber, "DROP SUBSCRIPTION copy")


@pytest.mark.parametrize("uses_root", [False, True])
def test_subscription_follows_a_partitioned_table(publisher, subscriber, uses_root):
    def run_statements(*statements):
        for sql in statements:
            execute(publisher, sql)
        wait_for_subscriber(publisher, subscriber)
        assert execute(subscriber, f"TABLE {name} ORDER BY id") == execute(
            publisher, f"SELECT * FROM {name} {condition} ORDER BY id")

    name, condition = "scans", "WHERE (id % 2 = 0)" if uses_root else ""
    table = "CREATE TABLE scans (id int PRIMARY KEY, note text)"
    hierarchy = table + """ PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF scans FOR VALUES FROM (0) TO (10);
        CREATE TABLE late PARTITION OF scans FOR VALUES FROM (10) TO (99) PARTITION BY RANGE (id);
        CREATE TABLE latest PARTITION OF late DEFAULT"""
    insertion = "INSERT INTO scans SELECT generate_series({}, {}), 'new'"
    execute(subscriber, table if uses_root else hierarchy)
    execute(publisher, f"{hierarchy}; {insertion.format(5, 15)};"
                       f"CREATE PUBLICATION everything FOR TABLE scans {condition} "
                       f"WITH (publish_via_partition_root = {uses_root})")
    subscribe(subscriber, publisher)
    run_statements()
    run_statements(insertion.format(16, 20), "UPDATE scans SET id = id + 30 WHERE id < 8",
                   "UPDATE scans SET note = id", "DELETE FROM latest WHERE id IN (11, 12)")
    run_statements("TRUNCATE scans", insertion.format(8, 12))
    if uses_root:
        name = "events"
        execute(subscriber, "ALTER TABLE scans RENAME TO events")
        run_statements("ALTER TABLE scans RENAME TO events", "UPDATE events SET note = 'renamed'",
                       "CREATE TABLE added PARTITION OF events DEFAULT",
                       "TRUNCATE added; INSERT INTO added VALUES (100)")
    execute(subscriber, "DROP SUBSCRIPTION copy")


@pytest.mark.parametrize("is_running", [False, True])
def test_publications_with_different_roots_copy_no_row_twice(publisher, subscriber, is_running):
    def wait_for_stream_error():
        read_log = "SELECT pg_read_file(current_setting('data_directory') || '/../node0.log')"
        wait_until(lambda: "under different names" in execute(subscriber, read_log)[0][0])

    def set_root_option(value):
        execute(publisher, f"ALTER PUBLICATION roots SET (publish_via_partition_root = {value})")

    for dsn in publisher, subscriber:
        execute(dsn, "CREATE TABLE scans (id int) PARTITION BY LIST (id);"
                     "CREATE TABLE other_scans PARTITION OF scans DEFAULT")
    execute(publisher, "INSERT INTO scans VALUES (1), (2);"
                       "CREATE PUBLICATION roots FOR TABLE scans;"
                       "CREATE PUBLICATION everything FOR ALL TABLES")
    set_root_option(not is_running)
    execute(subscriber,
            f"CREATE SUBSCRIPTION copy CONNECTION '{publisher}' PUBLICATION roots, everything")
    if is_running:
        wait_for_subscriber(publisher, subscriber)
        set_root_option(True)
    wait_for_stream_error()
    assert execute(subscriber, "TABLE scans ORDER BY id") == ([(1,), (2,)] if is_running else [])
    set_root_option(False)
    execute(subscriber, "ALTER SUBSCRIPTION copy REFRESH PUBLICATION")
    wait_for_subscriber(publisher, subscriber)
    assert execute(subscriber, "TABLE scans ORDER BY id") == [(1,), (2,)]
    execute(subscriber, "DROP SUBSCRIPTION copy")


def test_refresh_before_the_stream_error_copies_no_row_twice(publisher, subscriber):
    for dsn in publisher, subscriber:
        execute(dsn, "CREATE TABLE scans (id int) PARTITION BY LIST (id);"
                     "CREATE TABLE other_scans PARTITION OF scans DEFAULT")
    execute(publisher, "INSERT INTO scans VALUES (1), (2);"
                       "CREATE PUBLICATION roots FOR TABLE scans;"
                       "CREATE PUBLICATION everything FOR ALL TABLES")
    execute(subscriber,
            f"CREATE SUBSCRIPTION copy CONNECTION '{publisher}' PUBLICATION roots, everything")
    wait_for_subscriber(publisher, subscriber)
    # The apply worker starts the copy after this insertion, and only then reads the error.
    with psycopg.connect(subscriber) as blocker:
        blocker.execute("LOCK other_scans IN SHARE MODE")
        execute(publisher, "INSERT INTO scans VALUES (3)")
        wait_until(lambda: execute(subscriber, "SELECT 1 FROM pg_locks WHERE NOT granted"))
        execute(publisher, "ALTER PUBLICATION roots SET (publish_via_partition_root = true)")
        execute(subscriber, "ALTER SUBSCRIPTION copy REFRESH PUBLICATION")
    wait_until(lambda: execute(subscriber, "SELECT 1 FROM pg_stat_subscription_stats "
                                           "WHERE sync_error_count > 0 UNION ALL "
                                           "SELECT 1 FROM scans HAVING count(*) > 3"))
    assert execute(subscriber, "TABLE scans ORDER BY id") == [(1,), (2,), (3,)]
    execute(subscriber, "DROP SUBSCRIPTION copy")


def test_test_decoding_prints_what_postgresql_prints(publisher, subscriber):
    def list_changes(dsn):
        execute(dsn, TYPES_SCHEMA + "CREATE PUBLICATION everything FOR ALL TABLES")
        execute(dsn, "SELECT pg_create_logical_replication_slot('text', 'test_decoding')")
        for sql in [TYPED_ROWS.format(1, 1), 'UPDATE archive."Typed rows" SET flag = NULL',
                    'UPDATE archive."Typed rows" SET id = 2', 'DELETE FROM archive."Typed rows"',
                    "INSERT INTO keyless VALUES (1, NULL); UPDATE keyless SET body = 'it''s'",
                    "INSERT INTO coded VALUES (1, 'a', 1, 0); UPDATE coded SET id = 2",
                    "UPDATE coded SET region = 2; DELETE FROM coded; DELETE FROM keyless",
                    "TRUNCATE keyless, coded", "TRUNCATE coded RESTART IDENTITY CASCADE"]:
            execute(dsn, sql)
        return execute(dsn, "SET search_path = ''; SELECT data FROM pg_logical_slot_get_changes("
                            "'text', NULL, NULL, 'include-xids', '0', 'skip-empty-xacts', '1')")

    assert list_changes(publisher) == list_changes(subscriber)


def test_pg_recvlogical_resumes_on_another_writer(publisher, writers):
    def run_pg_recvlogical(writer_index, *arguments):
        return subprocess.check_output(
            [PROGRAMS / "pg_recvlogical", "--dbname", writers[writer_index]["dsn"], "--slot=text",
             "--no-loop", *arguments], text=True, timeout=60)

    execute(publisher, "CREATE TABLE numbers (id int PRIMARY KEY);"
                       "CREATE PUBLICATION everything FOR TABLE numbers")
    run_pg_recvlogical(0, "--create-slot")
    for number in range(4):
        execute(writers[number // 2]["dsn"], f"INSERT INTO numbers VALUES ({number})")
        (position,), = execute(publisher, "SELECT pg_current_wal_lsn()")
        output = run_pg_recvlogical(number % 2, "--start", "--file=-", f"--endpos={position}",
                                    "--option=include-xids=0")
        assert output == f"BEGIN\ntable public.numbers: INSERT: id[integer]:{number}\nCOMMIT\n"
    run_pg_recvlogical(1, "--drop-slot")


def test_silent_consumer_is_disconnected_and_releases_its_slot(publisher):
    def is_slot_active():
        return execute(publisher, "SELECT active FROM pg_replication_slots") == [(True,)]

    execute(publisher, "SELECT pg_create_logical_replication_slot('text', 'test_decoding')")
    with psycopg.connect(publisher, autocommit=True, replication="database",
                         options="-c wal_sender_timeout=1s") as connection:
        connection.pgconn.send_query(b"START_REPLICATION SLOT text LOGICAL 0/0")
        wait_until(is_slot_active, 10)
        wait_until(lambda: not is_slot_active(), 10)
        connection.close()


def test_exported_snapshot_has_exactly_the_changes_before_its_slot(publisher):
    execute(publisher, "CREATE TABLE numbers (id int PRIMARY KEY); INSERT INTO numbers VALUES (1);"
                       "CREATE PUBLICATION everything FOR TABLE numbers")
    with psycopg.connect(publisher, autocommit=True, replication="database") as connection:
        _, _, name, _ = connection.execute(
            "CREATE_REPLICATION_SLOT text LOGICAL test_decoding").fetchone()
        execute(publisher, "INSERT INTO numbers VALUES (2)")
        query = f"BEGIN; SET TRANSACTION SNAPSHOT '{name}'; TABLE numbers"
        assert execute(publisher, query) == [(1,)]
        connection.execute("IDENTIFY_SYSTEM")
        with pytest.raises(psycopg.errors.UndefinedObject):
            execute(publisher, query)
    assert execute(publisher, "SELECT data FROM pg_logical_slot_get_changes('text', NULL, NULL) "
                              "WHERE data LIKE 'table%'") == [
        ("table public.numbers: INSERT: id[integer]:2",)]


def test_pg_dump_keeps_publications_and_replica_identities(publisher, subscriber):
    query = """
        SELECT pubname::text, concat(puballtables, pubinsert, pubupdate, pubdelete, pubtruncate,
                                     obj_description(oid, 'pg_publication')) FROM pg_publication
        UNION SELECT pubname, concat(schemaname, tablename, attnames, rowfilter IS NULL)
              FROM pg_publication_tables WHERE schemaname = 'public'
        UNION SELECT relname, concat(relreplident, pg_get_replica_identity_index(oid))
              FROM pg_class WHERE relname IN ('keyless', 'coded') ORDER BY 1, 2"""
    execute(publisher, TYPES_SCHEMA + """
        CREATE PUBLICATION everything FOR ALL TABLES;
        CREATE PUBLICATION part FOR TABLE coded, TABLES IN SCHEMA archive
            WITH (publish = 'insert, truncate');
        CREATE PUBLICATION narrow FOR TABLE coded (code, region) WHERE (region > 1);
        COMMENT ON PUBLICATION part IS 'for billing'""")
    dump = subprocess.check_output(["pg_dump", publisher])
    subprocess.run(["psql", "-Xq", "--set=ON_ERROR_STOP=1", subscriber], input=dump, check=True)
    assert execute(subscriber, query) == execute(publisher, query)
