"""The measured cases and their tables."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial

from interface_clients import (Client, make_pgbench_client, make_pgbench_initializer,
                               make_psql_client, make_sysbench_client, run_sysbench)
from servers import Server

ORDER_COUNT = 300_000
CUSTOMER_COUNT = 20_000
BATCH_ROW_COUNT = 100_000
PGBENCH_SCALE = 5

ORDER_COLUMNS = """(id bigint PRIMARY KEY, customer_id integer NOT NULL, quantity integer NOT NULL,
    price numeric(10, 2) NOT NULL, note text NOT NULL)"""


def fill_caches(server: Server, scan_sql: str) -> None:
    for port_index in range(len(server.ports)):
        server.run_client(["psql", "-Xc", scan_sql], port_index=port_index)


@cache
def create_order_tables(server: Server) -> None:
    server.execute_sql(
        "CREATE TABLE customers (id integer PRIMARY KEY, country integer, name text)",
        f"""INSERT INTO customers SELECT n, n % 50, 'customer ' || n
            FROM generate_series(1, {CUSTOMER_COUNT}) n""",
        f"CREATE TABLE orders {ORDER_COLUMNS}",
        f"""INSERT INTO orders
            SELECT n, 1 + n * 7919 % {CUSTOMER_COUNT}, n * 31 % 97, n * 613 % 100003 / 100.0,
                   md5(n::text)
            FROM generate_series(1::bigint, {ORDER_COUNT}) n""",
        "CREATE INDEX ON orders (customer_id)", "VACUUM ANALYZE")
    fill_caches(server, "SELECT max(note) FROM orders")


@cache
def create_pgbench_tables(server: Server) -> None:
    make_pgbench_initializer(PGBENCH_SCALE)(server)


@cache
def create_sysbench_tables(server: Server) -> None:
    run_sysbench(server, "oltp_common", "prepare")
    server.execute_sql("VACUUM ANALYZE sbtest1")
    fill_caches(server, "SELECT max(c) FROM sbtest1")


def create_batch_table(server: Server, row_count: int) -> None:
    create_order_tables(server)
    server.execute_sql("DROP TABLE IF EXISTS batch", f"CREATE TABLE batch {ORDER_COLUMNS}",
                       f"INSERT INTO batch SELECT * FROM orders WHERE id <= {row_count}")


@dataclass(frozen=True)
class Case:
    name: str
    client: Client
    # An untimed query after each run, whose result must be the same on both servers.
    check_sql: str = ""
    # Runs untimed before each run.
    prepare: Callable[[Server], None] = create_order_tables


def make_read_case(name: str, sql: str, transaction_count: int, protocol: str = "prepared",
                   statement_count: int = 1, process_count: int = 1, options: str = "") -> Case:
    """sql refers to :id, a random order. More than one statement makes a pipeline."""
    script = f"\\set id random(1, {ORDER_COUNT - 100})\n{sql};\n" * statement_count
    if statement_count > 1:
        script = f"\\startpipeline\n{script}\\endpipeline\n"
    client = make_pgbench_client(script, transaction_count, protocol=protocol, options=options,
                                 client_count=1 if process_count == 1 else 8,
                                 process_count=process_count)
    return Case(name, client, sql.replace(":id", "4321"))


def list_small_read_cases() -> list[Case]:
    point = "SELECT * FROM orders WHERE id = :id"
    join = """SELECT o.price, c.name FROM orders o JOIN customers c ON c.id = o.customer_id
        WHERE o.id BETWEEN :id AND :id + 9 ORDER BY o.id"""
    return [
        Case("connect", make_pgbench_client("SELECT 1", 30, reconnects=True)),
        make_read_case("read, simple", point, 3000, "simple"),
        make_read_case("read, unnamed", point, 3000, "extended"),
        make_read_case("read, named", point, 4000),
        make_read_case("read, 48 clients", point, 12_000, process_count=6),
        make_read_case("read, strong", point, 2000, options="-c quorate.read_consistency=strong"),
        make_read_case("read, pipeline 50", point, 500, statement_count=50),
        make_read_case("range 100", "SELECT * FROM orders WHERE id BETWEEN :id AND :id + 99 "
                       "ORDER BY id", 2000),
        make_read_case("join 10, simple", join, 1000, "simple"),
        make_read_case("OR of indexes", "SELECT * FROM orders WHERE id = :id "
                       "OR customer_id = :id / 20 ORDER BY id", 1000),
        make_read_case("keyset page", "SELECT * FROM orders WHERE (customer_id, id) > "
                       "(:id / 20, :id) ORDER BY customer_id, id LIMIT 20", 1000),
        make_read_case("EXISTS", "SELECT * FROM customers c WHERE EXISTS "
                       "(SELECT FROM orders WHERE customer_id = c.id AND id = :id)", 1000),
    ]


def list_large_read_cases() -> list[Case]:
    queries = {
        "filter": "SELECT count(*) FROM orders WHERE quantity < 10 AND note LIKE '%ab%'",
        "aggregate": "SELECT count(*), sum(price), avg(quantity), max(note) FROM orders",
        "group by": "SELECT price, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        "index range": "SELECT sum(price) FROM orders WHERE customer_id BETWEEN 1000 AND 4000",
        "sort": "SELECT id FROM orders ORDER BY note OFFSET 299990",
        "top 10": "SELECT id FROM orders ORDER BY price DESC, id LIMIT 10",
        "join": """SELECT c.country, sum(o.price) FROM orders o
            JOIN customers c ON c.id = o.customer_id GROUP BY 1 ORDER BY 1""",
        "sort, on disk": """SET work_mem = '1MB';
            SELECT id FROM orders ORDER BY note OFFSET 299990""",
        "join, on disk": """SET work_mem = '1MB';
            SELECT count(*) FROM orders a JOIN orders b ON a.note = b.note""",
        "COPY out": "COPY (SELECT * FROM orders ORDER BY id) TO STDOUT",
    }
    return [Case(name, make_psql_client(sql, 2)) for name, sql in queries.items()]


def list_write_cases() -> list[Case]:
    check_sql = "SELECT count(*), sum(id), sum(quantity), sum(price), max(note) FROM batch"
    empty_table = partial(create_batch_table, row_count=0)
    full_table = partial(create_batch_table, row_count=BATCH_ROW_COUNT)
    rows = "".join(f"{n}\t{n % 977}\t{n % 97}\t{n % 1000}.25\tnote {n * 7919:027}\n"
                   for n in range(BATCH_ROW_COUNT)).encode()
    update = "\\set id random(1, 10000)\nUPDATE batch SET quantity = quantity + 1 WHERE id = :id"
    small_table = partial(create_batch_table, row_count=10_000)
    return [
        Case("update 1", make_pgbench_client(update, 300), check_sql, small_table),
        Case("update, 32 clients", make_pgbench_client(update, 3200, client_count=32), check_sql,
             small_table),
        Case("COPY in", make_psql_client("COPY batch FROM STDIN", standard_input=rows), check_sql,
             empty_table),
        Case("CREATE INDEX", make_psql_client("CREATE INDEX ON batch (note)"),
             "SELECT id FROM batch WHERE note > 'c' ORDER BY note LIMIT 100", full_table),
        Case("CREATE INDEX, 10k", make_psql_client("CREATE INDEX ON batch (price, quantity)"),
             "SELECT id FROM batch WHERE price > 5 ORDER BY price, id LIMIT 100", small_table),
        Case("UPDATE all", make_psql_client("UPDATE batch SET quantity = quantity + 1"), check_sql,
             full_table),
        Case("DELETE half", make_psql_client("DELETE FROM batch WHERE id % 2 = 0"), check_sql,
             full_table),
    ]


def list_pgbench_cases() -> list[Case]:
    check_sql = """SELECT count(*), sum(abalance), (SELECT sum(bbalance) FROM pgbench_branches),
        (SELECT sum(delta) FROM pgbench_history) FROM pgbench_accounts"""
    transaction_counts = {"select-only": 16_000, "simple-update": 1200, "tpcb-like": 600}
    return [Case("pgbench init", make_pgbench_initializer(PGBENCH_SCALE), check_sql)] + [
        Case(script, make_pgbench_client(script, count, protocol="simple", client_count=8),
             check_sql, create_pgbench_tables) for script, count in transaction_counts.items()]


def list_sysbench_cases() -> list[Case]:
    event_counts = {"point_select": 20_000, "read_only": 1000, "read_write": 400,
                    "write_only": 600, "update_index": 1500, "insert": 1500}
    clients = {script: make_sysbench_client(f"oltp_{script}", count)
               for script, count in event_counts.items()}
    # The same reads on six writers instead of one.
    for script in ("point_select", "read_only"):
        clients[f"{script} x6"] = make_sysbench_client(f"oltp_{script}", event_counts[script] // 2,
                                                       thread_count=2, process_count=6)
    # sysbench's values are not reproducible, so only the number of rows can be compared.
    return [Case(f"sb {name}", client, "SELECT count(*) FROM sbtest1", create_sysbench_tables)
            for name, client in clients.items()]


def list_cases() -> list[Case]:
    return (list_small_read_cases() + list_large_read_cases() + list_write_cases()
            + list_pgbench_cases() + list_sysbench_cases())
