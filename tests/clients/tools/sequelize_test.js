const assert = require("node:assert/strict");
const { DataTypes, Sequelize } = require("sequelize");

async function runTest() {
  const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
  const schema = "library";
  await sequelize.createSchema(schema);
  const name = { type: DataTypes.STRING, unique: true };
  const Author = sequelize.define("Author", { name }, { schema: "public" });
  const Book = sequelize.define("Book", { price: DataTypes.DECIMAL(8, 2) }, { schema });
  Author.hasMany(Book);
  await sequelize.sync();
  await sequelize.sync({ alter: true });
  const queries = sequelize.getQueryInterface();
  await queries.addColumn("Authors", "born", DataTypes.DATEONLY);
  assert.equal((await queries.describeTable("Authors")).born.type, "DATE");

  await Author.create({ name: "Ada", Books: [{ price: 9.5 }] }, { include: Book });
  await assert.rejects(Author.create({ name: "Ada" }), { name: "SequelizeUniqueConstraintError" });
  for (const isExpectedNew of [true, false]) {
    const [, isNew] = await Author.findOrCreate({ where: { name: "Grace" } });
    assert.equal(isNew, isExpectedNew);
  }
  await sequelize.transaction(async (transaction) => {
    const book = await Book.findOne({ transaction, lock: true, skipLocked: true });
    await book.increment("price", { transaction });
  });
  assert.equal((await Author.findOne({ where: { name: "Ada" }, include: Book })).Books[0].price, "10.50");
  await sequelize.dropSchema(schema);
  await sequelize.close();
  console.log("passed");
}

runTest();
