// Runs pg-boss through each URL among the arguments. Every job must be completed exactly once.
const assert = require("node:assert/strict");
const { setTimeout: sleep } = require("node:timers/promises");
const PgBoss = require("pg-boss");

const JOB_COUNT = 120;

async function waitUntil(condition) {
  while (!(await condition())) await sleep(100);
}

async function testWorkers(bosses) {
  await bosses[0].createQueue("labels");
  const handledNumbers = [];
  for (const boss of bosses) {
    await boss.work("labels", { batchSize: 10, pollingIntervalSeconds: 0.5 }, async (jobs) => {
      handledNumbers.push(...jobs.map((job) => job.data.number));
    });
  }
  const numbers = [...Array(JOB_COUNT).keys()];
  const ids = await Promise.all(
    numbers.map((number) => bosses[number % bosses.length].send("labels", { number })));
  await waitUntil(async () => (await bosses[0].getQueueSize("labels", { before: "completed" })) === 0);
  assert.deepEqual(handledNumbers.sort((left, right) => left - right), numbers);
  assert.equal((await bosses[0].getJobById("labels", ids[0])).state, "completed");
}

async function testQueueFeatures(boss) {
  await boss.createQueue("failures");
  await boss.createQueue("invoices", { policy: "short", retryLimit: 1, deadLetter: "failures" });
  const id = await boss.send("invoices", { total: 1 }, { singletonKey: "a" });
  assert.equal(await boss.send("invoices", { total: 2 }, { singletonKey: "a" }), null);
  for (const state of ["retry", "failed"]) {
    assert.equal((await boss.fetch("invoices"))[0].id, id);
    await boss.fail("invoices", id, { reason: "declined" });
    assert.equal((await boss.getJobById("invoices", id)).state, state);
  }
  assert.deepEqual((await boss.fetch("failures"))[0].data, { total: 1 });

  await boss.insert([{ name: "invoices", singletonKey: "b" }, { name: "invoices", singletonKey: "c" }]);
  await boss.subscribe("month-end", "failures");
  await boss.publish("month-end", { month: 1 });
  await boss.schedule("invoices", "0 0 1 1 *");
  assert.equal((await boss.countStates()).queues.invoices.created, 2);
  await boss.maintain();
  await boss.purgeQueue("invoices");
  await boss.clearStorage();
  await boss.deleteQueue("invoices");
  assert.equal(await boss.getQueue("invoices"), null);
}

async function main() {
  const bosses = process.argv.slice(2).map((url) => new PgBoss(url));
  for (const boss of bosses) {
    boss.on("error", (error) => {
      console.error(error);
      process.exit(1);
    });
  }
  await Promise.all(bosses.map((boss) => boss.start()));
  await testWorkers(bosses);
  await testQueueFeatures(bosses[0]);
  await Promise.all(bosses.map((boss) => boss.stop()));
  console.log("passed");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
