// No statement may exhaust the writer's memory, or hold its event loop until it loses its epoch.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

// Within item, {0} is the number of the copy.
std::string make_list(std::string_view item, int count) {
  std::string list;
  for (int index = 0; index < count; ++index) {
    list += (index == 0 ? "" : ",") + fmt::format(fmt::runtime(item), index);
  }
  return list;
}

TEST(LargeStatementTest, RowsAndArgumentListsAreLimited) {
  LocalDatabase database;
  database.query_column(fmt::format("CREATE TABLE wide ({})", make_list("c{0} text", 300)));
  for (const char* statement : {
           "SELECT {0} FROM repeat('x', 1000000) AS x",
           "SELECT {0} FROM (SELECT ARRAY[repeat('x', 1000000)] AS x) AS source",
           "SELECT ARRAY[{0}]::text IS NULL FROM repeat('x', 1000000) AS x",
           "INSERT INTO wide SELECT {0} FROM repeat('x', 1000000) AS x",
       }) {
    EXPECT_EQ(database.execute(fmt::format(fmt::runtime(statement), make_list("x", 300))).sqlstate,
              "54000")
        << statement;
  }
  EXPECT_EQ(database.execute("SELECT " + make_list("repeat('x', 60000000)", 30)).sqlstate, "54000");
}

TEST(LargeStatementTest, ConstructedJsonHasTheDepthLimit) {
  LocalDatabase database;
  constexpr std::string_view kQuery = R"(
      WITH RECURSIVE nested (depth, body) AS (
        SELECT 0, '"[[\"["'::json
        UNION ALL SELECT depth + 1, json_build_array(body) FROM nested WHERE depth < {})
      SELECT max(depth) FROM nested)";
  EXPECT_EQ(database.query_column(fmt::format(kQuery, 128)).at(0), "128");
  EXPECT_EQ(database.execute(fmt::format(kQuery, 129)).sqlstate, "54001");
}

TEST(LargeStatementTest, ArrayConversionsStopAtTheirLimit) {
  LocalDatabase database;
  // Its text has 320 MB.
  database.query_column(
      "CREATE VIEW large AS SELECT array_agg(1e-16000) AS list FROM generate_series(1, 20000)");
  for (const char* sql : {
           "SELECT array_agg('x'::text)::char(10000000)[] IS NULL FROM generate_series(1, 10)",
           "SELECT ARRAY(SELECT repeat('x', 1000000) FROM generate_series(1, 100)) IS NULL",
           "SELECT to_json(list) IS NULL FROM large",
           "SELECT list::text IS NULL FROM large",
       }) {
    const PostgresResult result = database.execute(sql);
    EXPECT_EQ(result.sqlstate, "54000") << sql;
    // A message with the complete size would show that all of it was allocated.
    EXPECT_EQ(result.error_message.find("320060001"), std::string::npos) << sql;
  }
}

}  // namespace
}  // namespace quorate
