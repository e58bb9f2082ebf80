"""With quorate.on_conflict = wait, a one-shot transaction that changes its own new row never ends.

Promises WAIT14 ("executed twice"), WAIT6, TXN3 and FN2. The table has no primary key, so each
execution gives the inserted row another hidden key, whose turn the previous one has not claimed. No
other session and no volatile function is needed. Under READ COMMITTED, that affects COPY. Under
REPEATABLE READ and SERIALIZABLE, it affects every one-shot transaction.

--control gives the tables a primary key.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE staging (sensor int {key});
    CREATE TABLE readings (sensor int {key}, label text);
    CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN UPDATE readings SET label = 'new' WHERE label IS NULL; RETURN NULL; END $$;
    CREATE TRIGGER set_label AFTER INSERT ON readings EXECUTE FUNCTION set_label()"""

CASES = [
    ("read committed", "COPY readings (sensor) FROM STDIN"),
    ("repeatable read", "INSERT INTO readings (sensor) VALUES (2)"),
    ("serializable", "INSERT INTO staging VALUES (1); DELETE FROM staging"),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA.format(key="PRIMARY KEY" if options.control else ""))
        connection.execute("SET statement_timeout = '5s'; SET quorate.on_conflict = wait")
        for isolation, statement in CASES:
            connection.execute(f"SET default_transaction_isolation = '{isolation}'")
            try:
                if statement.startswith("COPY"):
                    with connection.cursor().copy(statement) as copy:
                        copy.write_row([1])
                else:
                    connection.execute(statement)
            except psycopg.errors.QueryCanceled:
                failures.append(
                    f"{isolation}, {statement}: expected a commit, actual 57014 after 5 s"
                )
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
