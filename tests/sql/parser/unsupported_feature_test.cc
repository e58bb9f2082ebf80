#include <gmock/gmock.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

TEST(UnsupportedFeatureTest, ErrorNamesTheFeature) {
  LocalDatabase database;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"TABLE pg_rules", "pg_rules"},
      {"TABLE pg_catalog.pg_replication_origin", "pg_replication_origin"},
      {"SELECT provariadic FROM pg_proc", "provariadic"},
      {"SELECT (SELECT c.relfilenode) FROM pg_class c", "relfilenode"},
      {"ALTER TABLE t ENABLE ROW LEVEL SECURITY", "ROW LEVEL SECURITY"},
      {"ALTER TABLE t SET LOGGED", "SET LOGGED"},
      {"CREATE TABLE t (id int) PARTITION BY HASH (id)", "hash partitioning"},
      {"CREATE EVENT TRIGGER g ON sql_drop EXECUTE FUNCTION f()", "CREATE EVENT TRIGGER is"},
      {"REFRESH MATERIALIZED VIEW v", "REFRESH MATERIALIZED VIEW is"},
      {"DROP TEXT SEARCH DICTIONARY d", "DROP TEXT SEARCH DICTIONARY is"},
      {"SET transaction_timeout = '1s'", "transaction_timeout"}};
  for (const auto& [sql, expected_name] : cases) {
    const PostgresResult result = database.execute(sql);
    EXPECT_EQ(result.sqlstate, "0A000") << sql;
    EXPECT_THAT(result.error_message, testing::HasSubstr(expected_name));
  }
}

TEST(UnsupportedFeatureTest, NameThatPostgresLacksIsUndefined) {
  LocalDatabase database;
  EXPECT_EQ(database.execute("TABLE pg_missing").sqlstate, "42P01");
  EXPECT_EQ(database.execute("SELECT relhasoids FROM pg_class").sqlstate, "42703");
  EXPECT_EQ(database.execute("SELECT s.provariadic FROM pg_proc, (SELECT) s").sqlstate, "42703");
  EXPECT_THAT(database.query_column("SELECT to_regclass('pg_rules')"),
              testing::ElementsAre("NULL"));
}

}  // namespace
}  // namespace quorate
