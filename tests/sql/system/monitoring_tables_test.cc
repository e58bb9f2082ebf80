#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/probe.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/system_trees.h"
#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/test_session.h"

namespace quorate {
namespace {

using testing::ElementsAre;

class MonitoringTablesTest : public testing::Test {
 protected:
  // Reports each index of the first table as one hot page, from its first key to its last.
  void report_hot_pages() {
    const auto runner = transactions_.create_runner();
    const auto transaction = runner->begin({}).value();
    const Catalog::ObjectMap objects = read_catalog_objects(*transaction).value();
    for (const IndexSchema& index :
         std::get<TableSchema>(*objects.lower_bound(kFirstUserObjectId)->second).indexes) {
      HotPage page{.tree = index.tree, .rival_writer = "writer-2", .conflicts_per_second = 2.5};
      const auto cursor =
          transaction->scan(index.tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
      while (cursor->advance().value()) {
        if (page.first_key.empty()) page.first_key = cursor->get_key();
        page.last_key = cursor->get_key();
      }
      transactions_.hot_pages.push_back(page);
    }
  }

  ManualEventLoop loop_;
  TestWriter transactions_;
  Database database_{loop_, transactions_};
  TestSession session_{database_};
};

TEST_F(MonitoringTablesTest, HotPagesNameTheirIndexAndKeys) {
  session_.run_statements(R"(
    CREATE TABLE scans (depot text, id int, weight float8, scanned_at timestamptz DEFAULT now(),
                        PRIMARY KEY (depot, id));
    CREATE INDEX by_weight ON scans (id DESC, weight);
    CREATE INDEX by_time ON scans (scanned_at);
    INSERT INTO scans VALUES ('east', 1, 0.5, '2024-01-01'), ('north', 2, 0.5, '2024-01-02'))");
  report_hot_pages();
  transactions_.hot_pages.push_back({.tree = kCatalogTree, .first_key = "\1"});

  EXPECT_THAT(
      session_.select_rows("SELECT table_name, index_name, first_key, last_key, rival_writer, "
                           "conflicts_per_second FROM quorate_hot_pages"),
      ElementsAre("scans|scans_pkey|(east, 1)|(north, 2)|writer-2|2.5",
                  "scans|by_weight|(2, ?)|(1, ?)|writer-2|2.5",
                  "scans|by_time|(2024-01-01 00:00:00+00)|(2024-01-02 00:00:00+00)|writer-2|2.5",
                  "NULL|NULL|NULL|NULL|NULL|0"));
}

TEST_F(MonitoringTablesTest, CountersListProbesAndTheCacheLag) {
  PROBE("test.monitoring_tables");
  EXPECT_THAT(session_.select_rows("SELECT name, value > 0 FROM quorate_counters WHERE name IN "
                                   "('cache_lag_us', 'test.monitoring_tables')"),
              ElementsAre("cache_lag_us|t", "test.monitoring_tables|t"));
}

TEST_F(MonitoringTablesTest, CountsEachStatementOnceUnderItsNormalizedText) {
  session_.run_statements("CREATE TABLE t (id int, name text); SELECT pg_stat_statements_reset()");
  transactions_.repeats_one_shot_bodies = true;
  for (int id = 0; id < 4; ++id) {
    session_.run_statements(fmt::format("INSERT INTO t VALUES ({}, 'secret')", id));
  }
  session_.execute_query("INSERT INTO t VALUES ('not a number', 'secret')");
  loop_.run_on_fiber([&] {
    session_.execute_batch(
        {ParseRequest{.sql = "SELECT pg_sleep(0.01) FROM t"}, BindRequest{}, ExecuteRequest{}});
  });
  EXPECT_THAT(
      session_.select_rows("SELECT query, calls, rows, total_exec_time FROM pg_stat_statements "
                           "WHERE query NOT LIKE 'CREATE%' ORDER BY 1"),
      ElementsAre("INSERT INTO t VALUES ($1, $2)|4|4|0", "SELECT pg_sleep($1) FROM t|1|4|40"));
  session_.run_statements("SELECT pg_stat_statements_reset()");
  session_.run_statements("INSERT INTO t VALUES (9, 'secret')");
  EXPECT_THAT(
      session_.select_rows("SELECT calls FROM pg_stat_statements WHERE query LIKE 'INSERT%'"),
      ElementsAre("1"));
}

TEST_F(MonitoringTablesTest, SizesAreExactForSmallTablesAndCloseForLargeOnes) {
  session_.run_statements(
      "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, padding text DEFAULT repeat('x', 500));"
      "INSERT INTO t SELECT n, n FROM generate_series(1, 300) n; DELETE FROM t WHERE id <= 7");
  EXPECT_THAT(
      session_.select_rows("SELECT reltuples, pg_indexes_size(oid), pg_relation_size('t_pkey') "
                           "FROM pg_class WHERE relname = 't'"),
      ElementsAre("293|8192|0"));
  session_.run_statements("INSERT INTO t SELECT n, n FROM generate_series(301, 10007) n");
  EXPECT_THAT(
      session_.select_rows(
          "SELECT reltuples BETWEEN 9500 AND 10500, relpages * 8192 = pg_relation_size(oid),"
          " pg_table_size(oid) BETWEEN 5000000 AND 6000000,"
          " pg_total_relation_size(oid) = pg_database_size(current_database())"
          " FROM pg_class WHERE relname = 't'"),
      ElementsAre("t|t|t|t"));
}

TEST_F(MonitoringTablesTest, ExplainsAPlanAsJson) {
  session_.run_statements(
      "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)");
  const auto result =
      nlohmann::json::parse(session_
                                .select_rows("EXPLAIN (ANALYZE, FORMAT JSON) SELECT (SELECT "
                                             "count(*) FROM t) FROM t WHERE id > 1 LIMIT 5")
                                .at(0));
  const auto& plan = result.at(0).at("Plan");
  EXPECT_TRUE(result.at(0).contains("Execution Time"));
  EXPECT_EQ(plan.at("Node Type"), "Limit");
  EXPECT_EQ(plan.at("Actual Rows"), 2);
  EXPECT_EQ(plan.at("Plans").at(0).at("Index Name"), "t_pkey");
  EXPECT_EQ(plan.at("Plans").at(1).at("Subplan Name"), "Subquery 1");
}

}  // namespace
}  // namespace quorate
