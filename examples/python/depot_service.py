"""Bills each shipment on standard input exactly once. See ../README.md."""

import itertools
import socket
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg
from psycopg.rows import TupleRow

TIMEOUT_SECONDS = 2
RETRY_DELAY_SECONDS = 0.1
MAX_ATTEMPT_COUNT = 30
# An unavailable or stopping writer, and connection errors with unknown outcome.
FAILOVER_SQLSTATE_PREFIXES = ("57P", "08")

# One statement is a one-shot transaction. Repeating it has no effect, so it is safe to retry even
# if an earlier attempt committed.
BILL_SHIPMENT = """
    WITH charge AS (
        INSERT INTO charges VALUES (%s, %s, %s) ON CONFLICT DO NOTHING RETURNING account_id, cents)
    UPDATE accounts SET billed_cents = billed_cents + charge.cents
    FROM charge WHERE id = charge.account_id"""


@contextmanager
def enforce_timeout(connection: psycopg.Connection[TupleRow]) -> Iterator[None]:
    """Breaks the connection after TIMEOUT_SECONDS, because libpq has no timeout for a result."""
    with socket.socket(fileno=socket.dup(connection.fileno())) as duplicate:
        timer = threading.Timer(TIMEOUT_SECONDS, duplicate.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


class FailoverClient:
    """Executes idempotent statements, and moves to the next writer when one fails."""

    def __init__(self, addresses: list[str]) -> None:
        self._addresses = itertools.cycle(addresses)
        self._connection: psycopg.Connection[TupleRow] | None = None

    def execute(self, statement: str, *parameters: object) -> None:
        for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
            try:
                return self._execute_once(statement, parameters)
            except psycopg.OperationalError as error:
                if attempt_count == MAX_ATTEMPT_COUNT:
                    raise
                if error.sqlstate is None or error.sqlstate.startswith(FAILOVER_SQLSTATE_PREFIXES):
                    self.disconnect()
                    time.sleep(RETRY_DELAY_SECONDS)
                elif not isinstance(error, psycopg.errors.SerializationFailure):
                    raise

    def disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _execute_once(self, statement: str, parameters: tuple[object, ...]) -> None:
        if self._connection is None:
            self._connection = psycopg.connect(
                f"postgresql://{next(self._addresses)}", autocommit=True,
                connect_timeout=TIMEOUT_SECONDS)
        with enforce_timeout(self._connection):
            self._connection.execute(statement, parameters)


def main() -> None:
    client = FailoverClient(sys.argv[1:])
    for line in sys.stdin:
        shipment_id, account_id, cents = line.split()
        client.execute(BILL_SHIPMENT, shipment_id, int(account_id), int(cents))
        print("billed", shipment_id, flush=True)
    client.disconnect()


if __name__ == "__main__":
    main()
