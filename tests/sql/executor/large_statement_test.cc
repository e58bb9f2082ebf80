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

}  // namespace
}  // namespace quorate
