"""Bills each shipment on standard input exactly once. See ../README.md."""

import asyncio
import itertools
import sys

import asyncpg  # type: ignore[import]

TIMEOUT_SECONDS = 2
RETRY_DELAY_SECONDS = 0.1
MAX_ATTEMPT_COUNT = 30
# A lost conflict, an unavailable or stopping writer, and connection errors with unknown outcome.
RETRYABLE_SQLSTATE_PREFIXES = ("40001", "57P", "08")

# One statement is a one-shot transaction. Repeating it has no effect, so it is safe to retry even
# if an earlier attempt committed.
BILL_SHIPMENT = """
    WITH charge AS (
        INSERT INTO charges VALUES ($1, $2, $3) ON CONFLICT DO NOTHING RETURNING account_id, cents)
    UPDATE accounts SET billed_cents = billed_cents + charge.cents
    FROM charge WHERE id = charge.account_id"""


class FailoverClient:
    """Executes idempotent statements, and moves to the next writer after each failure."""

    def __init__(self, addresses: list[str]) -> None:
        self._addresses = itertools.cycle(addresses)
        self._connection: asyncpg.Connection | None = None

    async def execute(self, statement: str, *parameters: object) -> None:
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                await self._execute_once(statement, parameters)
                return
            except asyncpg.PostgresError as error:
                if not error.sqlstate.startswith(RETRYABLE_SQLSTATE_PREFIXES):
                    raise
            except (OSError, asyncio.TimeoutError, asyncpg.InterfaceError):
                pass
            self.disconnect()
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        raise ConnectionError(f"no writer answered in {MAX_ATTEMPT_COUNT} attempts")

    def disconnect(self) -> None:
        if self._connection is not None:
            self._connection.terminate()  # close() would wait for a silent writer.
            self._connection = None

    async def _execute_once(self, statement: str, parameters: tuple[object, ...]) -> None:
        if self._connection is None:
            self._connection = await asyncpg.connect(
                f"postgresql://{next(self._addresses)}", timeout=TIMEOUT_SECONDS)
        await self._connection.execute(statement, *parameters, timeout=TIMEOUT_SECONDS)


async def main() -> None:
    client = FailoverClient(sys.argv[1:])
    for line in sys.stdin:
        shipment_id, account_id, cents = line.split()
        await client.execute(BILL_SHIPMENT, shipment_id, int(account_id), int(cents))
        print("billed", shipment_id, flush=True)
    client.disconnect()


if __name__ == "__main__":
    asyncio.run(main())
