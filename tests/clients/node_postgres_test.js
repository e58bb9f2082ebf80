// Exercises node-postgres on the tables of conftest.py, with the PG* environment variables.

const assert = require('node:assert/strict');
const { Pool } = require('pg');

async function testValues(pool) {
  const samples = [
    ['integer', -7],
    ['bigint', '9007199254740993'],
    ['numeric', '1.50'],
    ['boolean', true],
    ['text', 'Malmö'],
    ['bytea', Buffer.from([0, 255])],
    ['timestamptz', new Date('2024-02-29T01:02:03.456Z')],
    ['jsonb', { route: [1, null] }],
    ['integer[]', [1, null, 3]],
    ['text', null],
  ];
  for (const [type, value] of samples) {
    const { rows } = await pool.query(`SELECT $1::${type} AS value`, [value]);
    assert.deepEqual(rows, [{ value }]);
  }
}

async function testConcurrentNamedStatements(pool) {
  const text = 'INSERT INTO parcels (depot_id, weight) VALUES ($1, $2)';
  const weights = Array.from({ length: 40 }, (_, index) => index + 1);
  await Promise.all(weights.map((weight) => pool.query({ name: 'add', text, values: [1, weight] })));
  const { rows } = await pool.query('SELECT sum(weight) FROM parcels WHERE depot_id = $1', [1]);
  assert.deepEqual(rows, [{ sum: '820.00' }]);
}

async function testFailedTransaction(pool) {
  const client = await pool.connect();
  await client.query('BEGIN; DELETE FROM parcels');
  await assert.rejects(client.query('INSERT INTO depots (name) VALUES ($1)', ['north']), {
    code: '23505',
    constraint: 'depots_name_key',
  });
  await assert.rejects(client.query('SELECT 1'), { code: '25P02' });
  await client.query('ROLLBACK');
  assert.equal((await client.query('SELECT id FROM parcels')).rowCount, 40);
  client.release();
}

async function main() {
  const pool = new Pool({ max: 4 });
  await testValues(pool);
  await testConcurrentNamedStatements(pool);
  await testFailedTransaction(pool);
  await pool.end();
  console.log('passed');
}

main();
