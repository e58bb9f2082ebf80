"""Moves shop.sql from PostgreSQL to Quorate and back with unmodified pg_dump and pg_restore."""

import subprocess
import sys
from pathlib import Path

import psycopg
import pytest

sys.path.append(str(Path(__file__).parents[2] / "benchmarks"))
from servers import PostgresqlOptions, start_postgresql  # noqa: E402

# Above the ports of the cluster, and within the range of base_port.
POSTGRESQL_PORT_OFFSET = 90
RELATION_NAMES = ["customers", "orders", "order_lines", "audit_log", "revenue", "best_customers",
                  "archive.orders", "archive.open_orders", "visits", "high_pallets",
                  "pallet_changes", "scans", "scans_new", "lanes"]
SEQUENCE_NAMES = ["customers_id_seq", "orders_id_seq", "invoice_numbers", "archive.orders_id_seq"]
STATE_QUERIES = [
    *(f"TABLE {name} ORDER BY 1, 2" for name in RELATION_NAMES),
    *(f"SELECT last_value, is_called FROM {name}" for name in SEQUENCE_NAMES)]


def run_tool(*command, standard_input=None):
    process = subprocess.run(command, input=standard_input, capture_output=True, timeout=600)
    assert (process.returncode, process.stderr.decode()) == (0, "")
    return process.stdout


def run_script(dsn, script):
    return run_tool("psql", "-XqAt", "--set=ON_ERROR_STOP=1", dsn,
                    standard_input=f"SET client_min_messages = warning;\n{script}".encode())


def copy_database(source_dsn, target_dsn, dump_format):
    dump = run_tool("pg_dump", f"--format={dump_format}", source_dsn)
    if dump_format == "plain":
        run_script(target_dsn, dump.decode())
    else:
        run_tool("pg_restore", f"--dbname={target_dsn}", standard_input=dump)


def read_state(dsn, queries=STATE_QUERIES):
    return run_script(dsn, ";".join(["SET TimeZone = UTC", *queries])).splitlines()


def dump_schema(dsn):
    """Omits comments, the random key of each dump, and one CHECK that even PostgreSQL spells
    differently after a restore."""
    lines = run_tool("pg_dump", "--schema-only", "--no-owner", dsn).decode().splitlines()
    return [line for line in lines
            if line and not line.startswith(("--", "\\")) and "tier_check" not in line]


@pytest.fixture(scope="module")
def postgresql(base_port):
    options = PostgresqlOptions(standby_count=0, shared_buffers_mb=16, wal_mb=128,
                                settings="fsync = off")
    with start_postgresql(base_port + POSTGRESQL_PORT_OFFSET, options) as server:
        server.execute_sql("CREATE ROLE shop")
        yield server


@pytest.fixture
def create_database(postgresql):
    """Returns a function that creates an empty PostgreSQL database and returns its DSN."""

    def create(name):
        postgresql.execute_sql(f"DROP DATABASE IF EXISTS {name}", f"CREATE DATABASE {name}")
        return f"{postgresql.list_dsns()[0]} dbname={name}"

    return create


@pytest.fixture
def quorate(empty_database):
    """The DSN of a writer whose database has no relation or type, and has the role shop."""
    run_script(empty_database, "CREATE ROLE shop")
    yield empty_database
    run_script(empty_database, "DROP ROLE shop")


@pytest.mark.parametrize("dump_format", ["plain", "custom"])
def test_round_trip(create_database, quorate, dump_format):
    source, target = create_database("source"), create_database("target")
    run_script(source, (Path(__file__).parent / "shop.sql").read_text())
    copy_database(source, quorate, dump_format)
    copy_database(quorate, target, dump_format)
    assert read_state(source) == read_state(quorate) == read_state(target)
    assert dump_schema(target) == dump_schema(source)


def test_dump_of_definitions_with_unqualified_names(create_database, quorate):
    run_script(quorate, (Path(__file__).parent / "shop.sql").read_text() + """
        CREATE VIEW "All Orders" AS SELECT *, 'new'::order_status AS first FROM orders -- Comment.
        ;
        ALTER TABLE orders ADD COLUMN note text;
        CREATE SEQUENCE unused START 7""")
    target = create_database("target")
    copy_database(quorate, target, "plain")
    queries = [*STATE_QUERIES, 'TABLE "All Orders" ORDER BY 1', "SELECT nextval('unused')"]
    assert read_state(target, queries) == read_state(quorate, queries)


def test_empty_search_path_hides_user_relations(dsn):
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=0) as connection:
        connection.execute("TABLE depots")
        connection.execute("SET search_path = ''")
        connection.execute("DROP TABLE IF EXISTS parcels CASCADE", prepare=False)
        for statement, sqlstate in [("TABLE depots", "42P01"), ("DELETE FROM depots", "42P01"),
                                    ("CREATE TABLE notes ()", "3F000")]:
            with pytest.raises(psycopg.errors.lookup(sqlstate)):
                connection.execute(statement)
        assert connection.execute("""
            SELECT count(*), current_schema(), to_regclass('depots'),
                   'public.depots'::regclass::text
            FROM public.heavy_parcels""").fetchone() == (0, None, None, "public.depots")


def test_only_a_superuser_can_become_an_owner(quorate):
    with psycopg.connect(quorate, autocommit=True) as connection:
        connection.execute("CREATE TABLE notes (); ALTER TABLE notes OWNER TO CURRENT_USER")
        for role, sqlstate in [("shop", "0A000"), ("missing", "42704")]:
            with pytest.raises(psycopg.errors.lookup(sqlstate)):
                connection.execute(f"ALTER TABLE notes OWNER TO {role}")


DEFINITIONS = {
    "identity_after_serial": """
        CREATE TABLE result (id serial PRIMARY KEY);
        ALTER TABLE result ALTER id DROP DEFAULT;
        ALTER TABLE result ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (START 2);
        INSERT INTO result DEFAULT VALUES""",
    "relations_in_expressions": """
        CREATE SEQUENCE routes; CREATE SEQUENCE shipments;
        CREATE TABLE trucks (); CREATE TABLE vans (); CREATE TABLE zones ();
        CREATE TABLE result (
            code text DEFAULT nextval('routes') || '-' || nextval('shipments'),
            source regclass DEFAULT 'trucks' CHECK (source <> 'vans'::regclass),
            is_zone bool GENERATED ALWAYS AS (source = 'zones'::regclass) STORED);
        CREATE INDEX ON result ((lower(code)::varchar(9)));
        INSERT INTO result DEFAULT VALUES""",
    "type_in_literal": """
        CREATE TYPE stage AS ENUM ('new');
        CREATE TABLE types (name regtype DEFAULT 'stage[]');
        CREATE VIEW result AS SELECT 'stage'::regtype::text""",
    "grouped_view_after_add_column": """
        CREATE TABLE customers (id int PRIMARY KEY, "Name" text);
        CREATE TABLE orders (customer_id int, amount int);
        INSERT INTO customers VALUES (1, 'a'); INSERT INTO orders VALUES (1, 2), (1, 3);
        CREATE VIEW result AS SELECT c.*, sum(amount)
            FROM customers c JOIN orders ON customer_id = id GROUP BY c.id;
        CREATE VIEW all_customers AS SELECT*FROM public.customers GROUP BY id;
        ALTER TABLE customers ADD amount int""",
    "qualified_name_after_add_column": """
        CREATE SCHEMA archive; CREATE TABLE archive.orders AS SELECT 1 AS id;
        CREATE TABLE customers AS SELECT 2 AS id; CREATE TABLE sales AS SELECT 2 AS id, 3 AS amount;
        CREATE VIEW joined AS SELECT id FROM public.customers NATURAL JOIN sales;
        CREATE VIEW result AS SELECT * FROM public.customers UNION ALL TABLE customers
            UNION ALL TABLE archive.orders UNION ALL TABLE joined;
        ALTER TABLE customers ADD amount int; ALTER TABLE archive.orders ADD amount int""",
    "natural_join_outside_public_after_add_column": """
        CREATE SCHEMA archive; CREATE TABLE archive.orders AS SELECT 1 AS id;
        CREATE TABLE archive.sales AS SELECT 1 AS id, 3 AS amount;
        CREATE TABLE orders AS SELECT 1 AS id, 4 AS weight;
        CREATE VIEW result AS SELECT *, archive.orders.id AS order_id
            FROM ONLY archive.orders NATURAL JOIN archive.sales
            NATURAL JOIN orders /* and children */ * AS o (id, kg);
        ALTER TABLE archive.orders ADD amount int; ALTER TABLE orders ADD amount int""",
    "arrays_of_names": """
        CREATE TYPE stage AS ENUM ('new'); CREATE SCHEMA archive;
        CREATE TABLE names (types regtype[] DEFAULT '{stage}',
                            schemas regnamespace[] DEFAULT '{archive}');
        CREATE VIEW result AS SELECT '{stage[],int4}'::regtype[]::text AS types,
                                     '{archive}'::regnamespace[]::text AS schemas;
        ALTER TYPE stage RENAME TO phase""",
    "name_of_system_table": """
        CREATE TABLE public.pg_locks AS SELECT 1 AS id;
        CREATE VIEW result AS TABLE public.pg_locks""",
}


@pytest.mark.parametrize("name", DEFINITIONS)
def test_dump_restores_definitions(create_database, quorate, name):
    target = create_database("target")
    run_script(quorate, DEFINITIONS[name])
    copy_database(quorate, target, "custom")
    assert read_state(target, ["TABLE result"]) == read_state(quorate, ["TABLE result"])
