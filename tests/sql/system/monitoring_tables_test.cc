#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace quorate
