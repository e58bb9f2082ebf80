const assert = require("node:assert/strict");
const { DataSource, EntitySchema, TableColumn } = require("typeorm");

const id = { type: "int", primary: true, generated: true };
const Author = new EntitySchema({
  name: "Author",
  columns: { id, name: { type: "varchar", length: 20, unique: true } },
});
const Book = new EntitySchema({
  name: "Book",
  schema: "library",
  columns: {
    id,
    price: { type: "decimal", precision: 8, scale: 2, default: 1 },
    state: { type: "enum", enum: ["draft", "sold"], default: "draft" },
    created: { type: "timestamptz", createDate: true },
  },
  relations: { author: { type: "many-to-one", target: "Author", onDelete: "CASCADE" } },
  indices: [{ columns: ["price"] }],
});

class AddBorn1700000000000 {
  up = (runner) =>
    runner.addColumn("author", new TableColumn({ name: "born", type: "date", isNullable: true }));
  down = (runner) => runner.dropColumn("author", "born");
}

async function runTest() {
  const source = await new DataSource({
    type: "postgres",
    url: process.env.DATABASE_URL,
    entities: [Author, Book],
    migrations: [AddBorn1700000000000],
  }).initialize();
  const listPendingChanges = async () =>
    (await source.driver.createSchemaBuilder().log()).upQueries.map((change) => change.query);
  await source.query("CREATE SCHEMA library");
  await source.synchronize();
  await source.runMigrations();
  assert.deepEqual(await listPendingChanges(), ['ALTER TABLE "author" DROP COLUMN "born"']);
  await source.undoLastMigration();
  assert.deepEqual(await listPendingChanges(), []);

  const author = await source.manager.save(Author, { name: "Ada" });
  await source.manager.save(Book, { author });
  const [book] = await source.manager.find(Book, { relations: { author: true }, take: 1 });
  assert.deepEqual([book.state, book.author.name], ["draft", "Ada"]);
  await source.dropDatabase();
  await source.destroy();
  console.log("passed");
}

runTest();
