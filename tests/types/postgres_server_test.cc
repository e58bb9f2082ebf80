#include "tests/support/postgres_server.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(PostgresServerTest, ReturnsRowsAndErrors) {
  PostgresConnection connection = PostgresServer::get_shared().connect();

  const PostgresResult result = connection.execute("SELECT 'B' < 'a', NULL");
  EXPECT_EQ(result.rows, std::vector<PostgresResult::Row>({{"t", std::nullopt}}));
  EXPECT_EQ(connection.execute("SELECT 1 / 0").sqlstate, "22012");
}

}  // namespace
}  // namespace quorate
