"""WAIT1, WAIT3: a trigger gives 40001 because of a commit that was acknowledged before its
statement.

All sessions have quorate.on_conflict = wait. One client commits an update on one writer, and then
runs a transaction on another. Nothing is concurrent.

Trigger: that statement is first executed at the writer's outdated snapshot, and its trigger either
locks the updated row with NOWAIT, or compares versions and raises serialization_failure. Neither
error is confirmed. The control locks without NOWAIT, and raises the default error code.

Depends on timing.
"""
import argparse
import collections

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, version int);
INSERT INTO accounts VALUES (1, 0);
CREATE TABLE payments (id bigserial PRIMARY KEY, version int, locks_account bool);
CREATE FUNCTION check_account() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.locks_account THEN
        PERFORM FROM accounts WHERE id = 1 FOR UPDATE {clause};
    ELSIF NEW.version <> (SELECT version FROM accounts WHERE id = 1) THEN
        RAISE EXCEPTION 'the account has another version' USING ERRCODE = '{sqlstate}';
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER check_account BEFORE INSERT ON payments
FOR EACH ROW EXECUTE FUNCTION check_account()
"""
ROUND_COUNT = 200


def reproduce_bug(options: argparse.Namespace) -> None:
    failure_counts: collections.Counter[str] = collections.Counter()
    clause, sqlstate = ("", "P0001") if options.control else ("NOWAIT", "40001")
    with start_cluster(options, "--writers", 2, "--cache-lag-ms", 50) as cluster:
        first, second = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        first.execute(SCHEMA.format(clause=clause, sqlstate=sqlstate))
        for version in range(1, ROUND_COUNT + 1):
            locks_account = version % 2 == 0
            try:
                with second.transaction():
                    first.execute(f"UPDATE accounts SET version = {version} WHERE id = 1")
                    second.execute(
                        "INSERT INTO payments (version, locks_account)"
                        f" VALUES ({version}, {locks_account})"
                    )
            except psycopg.Error as error:
                failure_counts[f"{error.sqlstate} of {'NOWAIT' if locks_account else 'RAISE'}"] += 1
    if failure_counts:
        raise BugFound(f"expected {ROUND_COUNT} commits, actual errors {dict(failure_counts)}")


run_reproduction(reproduce_bug)
