// Compares seeded random writes under random foreign keys with PostgreSQL. The keys form cycles,
// can be NOT VALID or deferred, and one statement can write a row from several common tables.

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <array>
#include <map>
#include <random>

#include "tests/sql/support/differential_database.h"

namespace quorate {
namespace {

// <t> and <u> are tables, <c> is a referencing column, <k> is a constraint, and <m> and <n> are
// small numbers. <v> is a number, or a subquery that reads the previous common table. A write or
// action changes one row, because the physical order of rows could otherwise decide the result.
constexpr auto kWrites = std::to_array<std::string_view>({
    "INSERT INTO <t> (id) VALUES (<v>) ON CONFLICT DO NOTHING",
    "INSERT INTO <t> (id, <c>, body) VALUES (<m>, <v>, repeat('x', 900 * <n>))",
    "INSERT INTO <t> (id, <c>) VALUES (<m>, <n>) ON CONFLICT (id) DO UPDATE SET <c> = <v>",
    "INSERT INTO <t> (id, <c>) VALUES (<v>, <m>) ON CONFLICT (<c>) DO UPDATE SET id = <n>",
    "UPDATE <t> SET <c> = <v> WHERE id = <m>",
    "UPDATE <t> SET <c> = <v> FROM generate_series(1, 2) WHERE id = <m>",
    "UPDATE <t> SET body = repeat('y', 900 * <v>) WHERE id = <m>",
    "UPDATE <t> SET id = <v> WHERE id = <m>",
    "UPDATE <t> SET id = <v>, <c> = <m> WHERE id = <m>",
    "DELETE FROM <t> WHERE id = <m>",
});

constexpr auto kSchemaChanges = std::to_array<std::string_view>({
    "ALTER TABLE <t> ADD CONSTRAINT <k> FOREIGN KEY (<c>) REFERENCES <u> <options>",
    "ALTER TABLE <t> ADD CONSTRAINT <k> FOREIGN KEY (<c>) REFERENCES <u> <options> NOT VALID",
    "ALTER TABLE <t> ADD CONSTRAINT <k> FOREIGN KEY (<c>) REFERENCES <u> (a) <options> NOT VALID",
    "ALTER TABLE <t> VALIDATE CONSTRAINT <k>",
    "ALTER TABLE <t> DROP CONSTRAINT <k>",
});

constexpr auto kActions = std::to_array<std::string_view>(
    {"NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"});
constexpr auto kBlockCommands = std::to_array<std::string_view>(
    {"SAVEPOINT s", "ROLLBACK TO s", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT", "COMMIT"});
constexpr auto kTables = std::to_array<std::string_view>({"first", "second"});

class RandomWriteTest : public testing::TestWithParam<int> {
 protected:
  std::string choose_option(std::span<const std::string_view> options) {
    return std::string(options[random_() % options.size()]);
  }

  std::string generate_number() { return std::to_string(random_() % 5); }

  std::string fill_template(const std::string& text, const std::string& value) {
    const std::string on_delete = choose_option(kActions);
    const std::string on_update = choose_option(kActions);
    return absl::StrReplaceAll(
        text, {{"<t>", choose_option(kTables)},
               {"<u>", choose_option(kTables)},
               {"<c>", random_() % 2 == 0 ? "a" : "b"},
               {"<k>", fmt::format("k{}", random_() % 3)},
               {"<m>", generate_number()},
               {"<n>", generate_number()},
               {"<v>", value},
               {"<options>", fmt::format("ON DELETE {} ON UPDATE {} {}", on_delete, on_update,
                                         random_() % 3 == 0 ? "INITIALLY DEFERRED" : "")}});
  }

  std::string generate_write() {
    const std::uint32_t common_table_count = random_() % 3 == 0 ? 1 + random_() % 3 : 0;
    std::string sql;
    for (std::uint32_t index = 0;; ++index) {
      std::string value = generate_number();
      if (index > 0 && random_() % 2 == 0) {
        value = fmt::format("coalesce((TABLE w{}), {})", index - 1, value);
      }
      const std::string write = fill_template(choose_option(kWrites), value) + " RETURNING id";
      if (index == common_table_count) return sql + write;
      sql += fmt::format("{} w{} AS ({}) ", index == 0 ? "WITH" : ",", index, write);
    }
  }

  // PostgreSQL refuses a schema change while a check is deferred, so blocks have none.
  std::string generate_statement(bool is_in_block) {
    const std::uint32_t kind = random_() % 20;
    if (kind > 2) return generate_write();
    if (is_in_block) return choose_option(kBlockCommands);
    return kind == 0 ? "BEGIN; SAVEPOINT s" : fill_template(choose_option(kSchemaChanges), "");
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
};

TEST_P(RandomWriteTest, MatchesPostgres) {
  DifferentialDatabase database;
  for (const std::string_view table : kTables) {
    ASSERT_TRUE(database.compare_execution(fmt::format(
        "CREATE TABLE {} (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, body text)", table)));
  }
  ASSERT_TRUE(database.compare_execution("ALTER TABLE second ALTER b SET DEFAULT 1"));
  const std::string list_rows =
      "SELECT 1 AS table_number, id, a, b, length(body) FROM first UNION ALL "
      "SELECT 2, id, a, b, length(body) FROM second";
  std::map<std::string, int> counts_by_sqlstate;
  std::string history;
  PostgresResult rows;
  bool is_in_block = false;
  for (int count = 0; count < 800; ++count) {
    const std::string sql = generate_statement(is_in_block);
    ASSERT_TRUE(database.compare_execution(sql)) << history << testing::PrintToString(rows.rows);
    is_in_block = sql.starts_with("BEGIN") || (is_in_block && sql != "COMMIT");
    const std::string sqlstate = database.get_expected_result().sqlstate;
    ++counts_by_sqlstate[sqlstate];
    if (sqlstate.empty() || sql == "COMMIT") history += sql + ";\n";
    if (is_in_block && !sqlstate.empty()) {
      ASSERT_TRUE(database.compare_execution("ROLLBACK TO s"));
      history += "ROLLBACK TO s;\n";
    }
    ASSERT_TRUE(database.compare_execution(list_rows)) << history;
    rows = database.get_expected_result();
    // A deferred key can be violated inside a block.
    if (is_in_block) continue;
    ASSERT_EQ(database.get_local_database().query_column("SELECT quorate_verify_tables()")[0], "{}")
        << history;
  }
  EXPECT_GT(counts_by_sqlstate[""], 200);
  EXPECT_GT(counts_by_sqlstate["23503"], 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomWriteTest, testing::Range(0, 16));

}  // namespace
}  // namespace quorate
