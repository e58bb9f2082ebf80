// Runs each file in tests/sql/scripts on a new database, and compares with PostgreSQL.
//
// A statement ends with a semicolon at the end of a line. A directive on a line of its own applies
// to the statements up to the next blank line:
//
//   -- errors         Each must fail, with PostgreSQL's SQLSTATE. Any other must succeed.
//   -- unsupported    Each must fail with 0A000, and is not sent to PostgreSQL.
//   -- describe       Each is only prepared, and may fail. Parameter and column types are compared.

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "tests/sql/support/differential_database.h"

namespace quorate {
namespace {

const std::filesystem::path kScriptDirectory = QUORATE_SOURCE_DIRECTORY "/tests/sql/scripts";

std::vector<std::string> list_script_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(kScriptDirectory)) {
    names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

testing::AssertionResult check_statement(DifferentialDatabase& database, const std::string& sql,
                                         std::string_view directive) {
  if (directive == "-- describe") return database.compare_description(sql);
  if (directive == "-- unsupported") {
    const PostgresResult result = database.get_local_database().execute(sql);
    return testing::AssertionResult(result.sqlstate == "0A000")
           << sql << "\nexpected 0A000, got: " << result.sqlstate << " " << result.error_message;
  }
  if (testing::AssertionResult comparison = database.compare_execution(sql); !comparison) {
    return comparison;
  }
  const PostgresResult& result = database.get_expected_result();
  return testing::AssertionResult(result.sqlstate.empty() != (directive == "-- errors"))
         << sql << "\nunexpected outcome in both databases: " << result.command_tag
         << result.error_message;
}

class ScriptTest : public testing::TestWithParam<std::string> {};

TEST_P(ScriptTest, MatchesPostgres) {
  const std::filesystem::path path = kScriptDirectory / (GetParam() + ".sql");
  std::ifstream script(path);
  ASSERT_TRUE(script.is_open());
  DifferentialDatabase database;
  std::string directive;
  std::string sql;
  int line_number = 0;
  for (std::string line; std::getline(script, line);) {
    ++line_number;
    if (line.empty() || line == "-- errors" || line == "-- unsupported" || line == "-- describe") {
      directive = line;
    } else if (!line.starts_with("--")) {
      sql += (sql.empty() ? "" : "\n") + line;
    }
    if (!sql.ends_with(';')) continue;
    if (const auto result = check_statement(database, std::exchange(sql, {}), directive); !result) {
      ADD_FAILURE_AT(path.c_str(), line_number) << result.message();
    }
  }
  EXPECT_EQ(sql, "") << "the last statement has no semicolon";
}

INSTANTIATE_TEST_SUITE_P(Scripts, ScriptTest, testing::ValuesIn(list_script_names()),
                         [](const auto& script) { return script.param; });

}  // namespace
}  // namespace quorate
