"""FEED1, FEED7, FEED9, FEED10: small cases in which a consumer's copy differs from the table.

Each case runs statements, and compares their errors and the pgoutput messages with those of
PostgreSQL 15. A message is its type and its tuples. A case may list a second result that is right
too.

With --control, each case omits its trigger.
"""
import argparse
import struct
from typing import Any, NamedTuple

import psycopg
from harness import BugFound, run_reproduction, start_cluster


class Case(NamedTuple):
    name: str
    setup: str
    statements: list[str]
    expected: list[list[str]]
    # Replaces a part of the setup and the statements.
    control_edit: tuple[str, str]
    control_expected: list[str]


CASES = [
    Case(
        "schema public is published again after DROP and CREATE",
        "CREATE PUBLICATION p FOR TABLES IN SCHEMA public",
        [
            "DROP SCHEMA public CASCADE",
            "CREATE SCHEMA public",
            "CREATE TABLE public.t (id int)",
            "INSERT INTO public.t VALUES (1)",
            "DELETE FROM public.t",
        ],
        [[]],
        ("public", "cases"),
        [],
    ),
    Case(
        "a type change moves a row out of the condition, and its deletion is not sent",
        "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t WHERE (id / 2 = 1)",
        ["INSERT INTO t VALUES (3)", "ALTER TABLE t ALTER id TYPE numeric", "DELETE FROM t"],
        [["0A000", "I N3", "D K3"], ["2BP01", "I N3", "D K3"], ["I N3", "D K3"]],
        ("ALTER TABLE t ALTER id TYPE numeric", "SELECT 1"),
        ["I N3", "D K3"],
    ),
    Case(
        "an update moves a row without a replica identity to another partition",
        """CREATE TABLE t (id int) PARTITION BY LIST (id);
            CREATE TABLE first_part PARTITION OF t FOR VALUES IN (1, 3);
            CREATE TABLE second_part PARTITION OF t FOR VALUES IN (2);
            CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert, update')""",
        ["INSERT INTO t VALUES (1)", "UPDATE t SET id = 2"],
        [["55000", "I N1"]],
        ("id = 2", "id = 3"),
        ["55000", "I N1"],
    ),
    Case(
        "an update to an equal key with another text omits the old key",
        "CREATE TABLE t (id numeric PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t",
        ["INSERT INTO t VALUES (1.0)", "UPDATE t SET id = 1.00"],
        [["I N1.0", "U K1.0 N1.00"]],
        ("1.00", "2"),
        ["I N1.0", "U K1.0 N2"],
    ),
    Case(
        "such an update leaves the condition without a deletion",
        """CREATE TABLE t (id numeric PRIMARY KEY);
            CREATE PUBLICATION p FOR TABLE t WHERE (scale(id) = 1)""",
        ["INSERT INTO t VALUES (1.0)", "UPDATE t SET id = 1.00"],
        [["I N1.0", "D K1.0"]],
        ("1.00", "2"),
        ["I N1.0", "D K1.0"],
    ),
    Case(
        "a deletion from a table without columns has no tuple, which is malformed",
        "CREATE TABLE t (); ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE t",
        ["INSERT INTO t DEFAULT VALUES", "DELETE FROM t"],
        [["I N", "D O"]],
        ("t ()", "t (id int DEFAULT 1)"),
        ["I N1", "D O1"],
    ),
    Case(
        "PostgreSQL 18 reads pg_subscription_rel for CREATE SUBSCRIPTION WITH (origin = none)",
        "CREATE PUBLICATION p",
        ["SELECT srrelid FROM pg_subscription_rel"],
        [[]],
        ("srrelid FROM pg_subscription_rel", "1"),
        [],
    ),
]


def format_message(message: bytes) -> str:
    parts, offset = [message[:1].decode()], 5
    while offset < len(message):
        kind, column_count = struct.unpack_from(">cH", message, offset)
        offset += 3
        values = []
        for _ in range(column_count):
            (length,) = struct.unpack_from(">I", message, offset + 1)
            values.append(message[offset + 5:offset + 5 + length].decode())
            offset += 5 + length
        parts.append(kind.decode() + ",".join(values))
    return " ".join(parts)


def run_case(connection: psycopg.Connection[Any], case: Case, is_control: bool) -> list[str]:
    edit = case.control_edit if is_control else ("", "")
    connection.execute(
        "DROP PUBLICATION IF EXISTS p; DROP SCHEMA IF EXISTS cases CASCADE;"
        "CREATE SCHEMA cases; SET search_path = cases"
    )
    connection.execute(case.setup.replace(*edit))
    connection.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    results = []
    for statement in case.statements:
        try:
            connection.execute(statement.replace(*edit))
        except psycopg.DatabaseError as error:
            results.append(str(error.sqlstate))
    messages = connection.execute(
        """SELECT data FROM pg_logical_slot_get_binary_changes(
        's', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')"""
    ).fetchall()
    connection.execute("SELECT pg_drop_replication_slot('s')")
    return results + [format_message(data) for data, in messages if data[:1] in b"IUD"]


def check_cases(dsn: str, is_control: bool) -> None:
    connection = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    failures = []
    for case in CASES:
        expected = [case.control_expected] if is_control else case.expected
        if (actual := run_case(connection, case, is_control)) not in expected:
            failures.append(f"\n  {case.name}: expected {expected[0]}, got {actual}")
    if failures:
        raise BugFound("".join(failures))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        check_cases(cluster.dsns[0], options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
