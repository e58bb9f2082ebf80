const assert = require("node:assert/strict");
const { PrismaClient } = require("./client");
const config = require("./prisma.config.js");

async function runTest() {
  const prisma = new PrismaClient({ adapter: await config.adapter() });
  await prisma.author.create({ data: { name: "Ada", books: { create: [{ price: 9.5 }] } } });
  await assert.rejects(prisma.author.create({ data: { name: "Ada" } }), { code: "P2002" });
  await prisma.$transaction((client) => client.book.updateMany({ data: { state: "sold" } }));
  const author = await prisma.author.findFirst({ include: { books: true } });
  assert.equal(author.books[0].state, "sold");
  await prisma.$disconnect();
  console.log("passed");
}

runTest();
