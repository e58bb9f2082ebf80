const { PrismaPg } = require("@prisma/adapter-pg");

// The native schema engine is not in the npm package, so this selects its WebAssembly build.
module.exports = {
  experimental: { adapter: true },
  engine: "js",
  schema: "schema.prisma",
  adapter: async () => new PrismaPg({ connectionString: process.env.DATABASE_URL }),
};
