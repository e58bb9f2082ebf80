// Bills each shipment on standard input exactly once. See ../README.md.

const readline = require('node:readline');
const { setTimeout: sleep } = require('node:timers/promises');
const { Client, DatabaseError } = require('pg');

const TIMEOUT_MILLISECONDS = 2000;
const RETRY_DELAY_MILLISECONDS = 100;
const MAX_ATTEMPT_COUNT = 30;
const LOST_CONFLICT_SQLSTATE = '40001';
// An unavailable or stopping writer, and connection errors with unknown outcome.
const FAILOVER_SQLSTATES = /^(57P|08)/;

// One statement is a one-shot transaction. Repeating it has no effect, so it is safe to retry even
// if an earlier attempt committed.
const BILL_SHIPMENT = `
  WITH charge AS (
      INSERT INTO charges VALUES ($1, $2, $3) ON CONFLICT DO NOTHING RETURNING account_id, cents)
  UPDATE accounts SET billed_cents = billed_cents + charge.cents
  FROM charge WHERE id = charge.account_id`;

// Executes idempotent statements, and moves to the next writer when one fails.
class FailoverClient {
  #addresses;
  #connectionCount = 0;
  /** @type {Client | null} */
  #client = null;

  /** @param {string[]} addresses */
  constructor(addresses) {
    this.#addresses = addresses;
  }

  /**
   * @param {string} sql
   * @param {unknown[]} parameters
   */
  async execute(sql, parameters) {
    for (let attemptCount = 1; ; ++attemptCount) {
      try {
        const client = this.#client ?? (await this.#connect());
        return await client.query(sql, parameters);
      } catch (error) {
        if (attemptCount === MAX_ATTEMPT_COUNT) throw error;
        if (!(error instanceof DatabaseError) || FAILOVER_SQLSTATES.test(error.code ?? '')) {
          this.disconnect();
          await sleep(RETRY_DELAY_MILLISECONDS);
        } else if (error.code !== LOST_CONFLICT_SQLSTATE) {
          throw error;
        }
      }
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
    return this.#client;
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
