// Runs each file in tests/sql/scripts on a new database, and compares with PostgreSQL.
//
// A statement ends with a semicolon at the end of a line. A directive on a line of its own applies
// to the statements up to the next blank line:
//
//   -- errors         Each must fail, with PostgreSQL's SQLSTATE. Any other must succeed.
//   -- unsupported    Each must fail with 0A000, and is not sent to PostgreSQL.
//   -- describe       Each is only prepared, and may fail. Parameter and column types are compared.

#include "tests/sql/support/script.h"

#include <gtest/gtest.h>

#include "tests/sql/support/differential_database.h"

namespace quorate {
namespace {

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
  const std::filesystem::path path = get_script_path(GetParam());
  DifferentialDatabase database;
  for (const auto& [sql, directive, line_number] : read_script(path)) {
    if (const auto result = check_statement(database, sql, directive); !result) {
      ADD_FAILURE_AT(path.c_str(), line_number) << result.message();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Scripts, ScriptTest, testing::ValuesIn(list_script_names()),
                         [](const auto& script) { return script.param; });

}  // namespace
}  // namespace quorate
