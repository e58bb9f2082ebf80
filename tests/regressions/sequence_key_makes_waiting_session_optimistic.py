"""WAIT1: a one-shot insert of a nextval key gave 40001 to another waiting session.

All sessions have quorate.on_conflict = wait. A one-shot REPEATABLE READ transaction updates a row
and inserts a key from nextval. Each execution gets a new key, so it took no locks after eight.
A READ COMMITTED block that has read the updated row after its own first write then failed.

Trigger: other sessions use the sequence meanwhile. --control gives them another sequence.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, total int); INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE TABLE orders (id bigint PRIMARY KEY); CREATE SEQUENCE ids; CREATE SEQUENCE other_ids"""
UPDATE = "UPDATE accounts SET total = total + 1 WHERE id = {}"
SETTINGS = "-c quorate.on_conflict=wait"
ROUND_COUNT = 50


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        block, one_shot = (cluster.open_connection(index, options=SETTINGS) for index in (0, 1))
        block.execute(SCHEMA)
        one_shot.execute("SET default_transaction_isolation = 'repeatable read'")
        finished = threading.Event()

        def take_values(writer_index: int) -> None:
            session = cluster.open_connection(writer_index, options=SETTINGS)
            while not finished.is_set():
                session.execute(f"SELECT nextval('{'other_ids' if options.control else 'ids'}')")

        threads = [threading.Thread(target=take_values, args=(index % 2,)) for index in range(4)]
        for thread in threads:
            thread.start()
        try:
            for _ in range(ROUND_COUNT):
                for statement in ("BEGIN", UPDATE.format(2), "SELECT sum(total) FROM accounts"):
                    block.execute(statement)
                one_shot.execute(f"{UPDATE.format(1)}; INSERT INTO orders VALUES (nextval('ids'))")
                try:
                    block.execute("COMMIT")
                except psycopg.errors.SerializationFailure:
                    raise BugFound("expected COMMIT among waiting sessions, got 40001") from None
        finally:
            finished.set()
            for thread in threads:
                thread.join()


run_reproduction(reproduce_bug)
