#include <array>
#include <random>

#include "sql/catalog/catalog_cache.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class IndexShardsTest : public SessionFixture {
 protected:
  IndexShardsTest() {
    session_.run_statements("CREATE TABLE events (id int PRIMARY KEY, day date)");
  }

  bool is_sharded(std::string_view definition) {
    session_.run_statements(definition);
    SystemObjects system_objects;
    const auto transaction = runner_->begin({});
    const auto catalog = CatalogCache(system_objects).get_catalog(**transaction);
    return (*catalog)->list_objects<TableSchema>().at(0)->indexes.back().is_sharded;
  }

  std::unique_ptr<TransactionRunner> runner_ = writer_.create_runner();
};

TEST_F(IndexShardsTest, LeadingColumnTypeDecidesUnlessTheOptionIsGiven) {
  EXPECT_TRUE(is_sharded("CREATE INDEX ON events (day, id)"));
  EXPECT_FALSE(is_sharded("CREATE INDEX ON events (id, day)"));
  EXPECT_FALSE(is_sharded("CREATE UNIQUE INDEX ON events (day)"));
  EXPECT_FALSE(is_sharded("CREATE INDEX ON events (day) WITH (shard_by_writer = off)"));
  EXPECT_TRUE(is_sharded("CREATE INDEX ON events (id) WITH (shard_by_writer = on)"));
  EXPECT_THAT(session_.execute_query("CREATE UNIQUE INDEX ON events (id) WITH (shard_by_writer)"),
              has_responses("ERROR 22023"));
}

TEST_F(IndexShardsTest, ScansMatchTheTableAfterChangesFromEveryWriter) {
  TestWriter last_writer(writer_, TestWriter::kLastSlot);
  Database last_database(loop_, last_writer);
  TestSession last_session(last_database);
  const std::array sessions = {&session_, &peer_, &last_session};
  session_.run_statements("CREATE INDEX ON events (day)");
  const std::size_t empty_count = writer_.count_entries();
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    sessions[random() % sessions.size()]->run_statements(fmt::format(
        "INSERT INTO events VALUES ({}, date '2024-01-01' + nullif({}, 0)) ON CONFLICT (id) "
        "DO UPDATE SET day = excluded.day; DELETE FROM events WHERE id = {}",
        random() % 100, random() % 30, random() % 400));
  }
  for (const char* query :
       {"SELECT day FROM events WHERE {0} BETWEEN '2024-01-05' AND '2024-01-20' ORDER BY {0}",
        "SELECT day FROM events WHERE {0} < '2024-01-09' ORDER BY {0} DESC",
        "SELECT day FROM events ORDER BY {0} DESC LIMIT 10",
        "SELECT id FROM events WHERE {0} = '2024-01-07' ORDER BY id"}) {
    const std::string indexed = fmt::format(fmt::runtime(query), "day");
    EXPECT_THAT(peer_.select_rows("EXPLAIN " + indexed),
                testing::Contains(testing::HasSubstr("events_day_idx")));
    EXPECT_EQ(peer_.select_rows(indexed),
              peer_.select_rows(fmt::format(fmt::runtime(query), "day + 0")));
  }
  peer_.run_statements("DELETE FROM events");
  EXPECT_EQ(writer_.count_entries(), empty_count);
}

TEST_F(IndexShardsTest, SerializableScanConflictsWithAnInsertIntoANewShard) {
  session_.run_statements(
      "CREATE INDEX ON events (day); INSERT INTO events VALUES (1, '2024-01-01')");
  session_.run_statements(
      "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM events WHERE day = '2024-01-02'");
  peer_.run_statements("INSERT INTO events VALUES (2, '2024-01-02')");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

}  // namespace
}  // namespace quorate
