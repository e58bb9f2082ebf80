"""With quorate.on_conflict = wait, SELECT INTO commits the writes of a function for every row.

Promises FN3, FN10, TXN9 and WAIT12. SELECT INTO and a SQL function with a scalar result use one
row, so PostgreSQL calls the function of the select list once. In a transaction block of a waiting
session, the function runs for all rows of the query, which has no locking clause. The routine gets
the first result, and all writes commit. No other session is needed.

--control leaves quorate.on_conflict at its default.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE vouchers (id int PRIMARY KEY);
    INSERT INTO vouchers SELECT generate_series(1, 4);
    CREATE TABLE redemptions (voucher_id int);
    CREATE FUNCTION redeem_voucher(int) RETURNS int LANGUAGE sql
      AS 'INSERT INTO redemptions VALUES ($1) RETURNING voucher_id';
    CREATE FUNCTION redeem_in_plpgsql() RETURNS int LANGUAGE plpgsql AS $$
      DECLARE result int;
      BEGIN SELECT redeem_voucher(id) INTO result FROM vouchers ORDER BY id; RETURN result; END $$;
    CREATE FUNCTION redeem_in_sql() RETURNS int LANGUAGE sql
      AS 'SELECT redeem_voucher(id) FROM vouchers ORDER BY id'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute("SET quorate.on_conflict = wait")
        for function_name in ("redeem_in_plpgsql", "redeem_in_sql"):
            with connection.transaction():
                connection.execute(f"SELECT {function_name}()")
            rows = connection.execute("DELETE FROM redemptions RETURNING voucher_id").fetchall()
            actual = sorted(voucher_id for voucher_id, in rows)
            if actual != [1]:
                failures.append(f"{function_name}: expected the redemptions [1], actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
