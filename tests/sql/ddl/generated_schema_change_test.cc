// Compares seeded random sequences of schema changes, writes and savepoints with PostgreSQL.

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "tests/sql/support/differential_database.h"

namespace quorate {
namespace {

// <t> is a table, <c> and <d> are distinct columns, <k> is a constraint or index, and <m> and <n>
// are small numbers. Writes change one row, so that the order of rows cannot decide the error.
constexpr auto kWrites = std::to_array<std::string_view>({
    "INSERT INTO <t> (id, <c>) VALUES (<m>, <n>) ON CONFLICT DO NOTHING",
    "INSERT INTO <t> (id, <c>, <d>) VALUES (<m>, <n>, <m>)",
    "INSERT INTO <t> (id, body) VALUES (<m>, repeat('x', 900 * <n>))",
    "UPDATE <t> SET <c> = nullif(<n>, 0) WHERE id = <m>",
    "UPDATE <t> SET id = <n> WHERE id = <m>",
    "DELETE FROM <t> WHERE id = <m>",
    "SELECT id FROM <t> WHERE <c> >= <n> ORDER BY id",
    "SELECT id FROM <t> WHERE <c> % 3 = <m> % 3 AND <d> > 2 ORDER BY id",
});

constexpr auto kSchemaChanges = std::to_array<std::string_view>({
    "ALTER TABLE <t> ADD <c> int",
    "ALTER TABLE <t> ADD <c> bigint DEFAULT <n>",
    "ALTER TABLE <t> DROP <c>",
    "ALTER TABLE <t> RENAME <c> TO <d>",
    "ALTER TABLE <t> ALTER <c> SET NOT NULL",
    "ALTER TABLE <t> ALTER <c> DROP NOT NULL",
    "ALTER TABLE <t> ALTER <c> SET DEFAULT <n>",
    "ALTER TABLE <t> ALTER <c> TYPE smallint",
    "ALTER TABLE <t> ADD CONSTRAINT <k> UNIQUE (<c>, <d>)",
    "ALTER TABLE <t> ADD CONSTRAINT <k> PRIMARY KEY (<c>, id)",
    "ALTER TABLE <t> ADD CONSTRAINT <k> CHECK (<c> <> <n>)",
    "ALTER TABLE child ADD CONSTRAINT <k> FOREIGN KEY (<c>) REFERENCES parent (id)",
    "ALTER TABLE <t> ADD CONSTRAINT <k> FOREIGN KEY (<c>) REFERENCES parent (id) NOT VALID",
    "ALTER TABLE <t> DROP CONSTRAINT <k>",
    "CREATE INDEX <k> ON <t> (<c> DESC, <d>)",
    "CREATE UNIQUE INDEX <k> ON <t> ((<c> % 3)) WHERE <d> > 2",
    "DROP INDEX <k>",
    "TRUNCATE child",
});

constexpr auto kTransactionCommands = std::to_array<std::string_view>(
    {"BEGIN", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s", "COMMIT", "ROLLBACK"});

class GeneratedSchemaChangeTest : public testing::TestWithParam<int> {
 protected:
  std::string generate_statement() {
    const auto choose = [&](const auto& options) {
      return std::string(options[random_() % options.size()]);
    };
    const std::uint32_t kind = random_() % 10;
    if (kind == 0) return choose(kTransactionCommands);
    const std::uint32_t column = random_() % 3;
    return absl::StrReplaceAll(kind <= 3 ? choose(kSchemaChanges) : choose(kWrites),
                               {{"<t>", choose(std::array{"parent", "child"})},
                                {"<c>", fmt::format("c{}", column)},
                                {"<d>", fmt::format("c{}", (column + 1) % 3)},
                                {"<k>", fmt::format("k{}", random_() % 4)},
                                {"<m>", std::to_string(random_() % 8)},
                                {"<n>", std::to_string(random_() % 8)}});
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
};

TEST_P(GeneratedSchemaChangeTest, MatchesPostgres) {
  DifferentialDatabase database;
  ASSERT_TRUE(database.compare_execution(
      "CREATE TABLE parent (c0 int, id int NOT NULL UNIQUE, body text, c1 int, c2 int)"));
  ASSERT_TRUE(database.compare_execution(
      "CREATE TABLE child (c0 int, id int NOT NULL UNIQUE, body text, c1 int, "
      "c2 int REFERENCES parent (id) ON DELETE SET NULL ON UPDATE CASCADE)"));
  int success_count = 0;
  for (int count = 0; count < 600; ++count) {
    const std::string sql = generate_statement();
    ASSERT_TRUE(database.compare_execution(sql));
    if (database.get_expected_result().sqlstate.empty()) ++success_count;
    for (const char* query : {"TABLE parent ORDER BY id", "TABLE child ORDER BY id"}) {
      ASSERT_TRUE(database.compare_execution(query)) << "after " << sql;
    }
    if (database.get_expected_result().sqlstate == "25P02") {
      ASSERT_TRUE(database.compare_execution(count % 2 == 0 ? "ROLLBACK TO s" : "ROLLBACK"));
    }
  }
  EXPECT_GT(success_count, 100);
  EXPECT_EQ(
      database.get_local_database().query_column("ROLLBACK; SELECT quorate_verify_tables()")[0],
      "{}");
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedSchemaChangeTest, testing::Range(0, 8));
INSTANTIATE_TEST_SUITE_P(ForeignKeyOrder, GeneratedSchemaChangeTest, testing::Values(25, 97));

}  // namespace
}  // namespace quorate
