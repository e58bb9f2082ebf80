// Bills each shipment on standard input exactly once. See ../README.md.

const readline = require('node:readline');
const { setTimeout: sleep } = require('node:timers/promises');
const { Client, DatabaseError } = require('pg');

const TIMEOUT_MILLISECONDS = 2000;
const RETRY_DELAY_MILLISECONDS = 100;
const MAX_ATTEMPT_COUNT = 30;
// A lost conflict, an unavailable or stopping writer, and connection errors with unknown outcome.
const RETRYABLE_SQLSTATES = /^(40001|57P|08)/;

// One statement is a one-shot transaction. Repeating it has no effect, so it is safe to retry even
// if an earlier attempt committed.
const BILL_SHIPMENT = `
  WITH charge AS (
      INSERT INTO charges VALUES ($1, $2, $3) ON CONFLICT DO NOTHING RETURNING account_id, cents)
  UPDATE accounts SET billed_cents = billed_cents + charge.cents
  FROM charge WHERE id = charge.account_id`;

// Executes idempotent statements, and moves to the next writer after each failure.
class FailoverClient {
  #addresses;
  #connectionCount = 0;
  #client = null;

  constructor(addresses) {
    this.#addresses = addresses;
  }

  async execute(sql, parameters) {
    for (let attemptCount = 1; ; ++attemptCount) {
      try {
        if (this.#client === null) await this.#connect();
        return await this.#client.query(sql, parameters);
      } catch (error) {
        const isRetryable = !(error instanceof DatabaseError) || RETRYABLE_SQLSTATES.test(error.code);
        if (!isRetryable || attemptCount === MAX_ATTEMPT_COUNT) throw error;
      }
      this.disconnect();
      await sleep(RETRY_DELAY_MILLISECONDS);
    }
  }

  disconnect() {
    this.#client?.end(); // Not awaited, because a silent writer would never confirm it.
    this.#client = null;
  }

  async #connect() {
    const address = this.#addresses[this.#connectionCount++ % this.#addresses.length];
    this.#client = new Client({
      connectionString: `postgresql://${address}`,
      connectionTimeoutMillis: TIMEOUT_MILLISECONDS,
      query_timeout: TIMEOUT_MILLISECONDS,
    });
    this.#client.on('error', () => {}); // The next query reports a connection lost while idle.
    await this.#client.connect();
  }
}

async function main() {
  const client = new FailoverClient(process.argv.slice(2));
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [shipmentId, accountId, cents] = line.split(' ');
    await client.execute(BILL_SHIPMENT, [shipmentId, accountId, cents]);
    console.log(`billed ${shipmentId}`);
  }
  client.disconnect();
}

main();
