#include <array>
#include <map>
#include <random>
#include <set>

#include "sql/catalog/catalog_cache.h"
#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::size_t kLongKeyCount = 200;
constexpr std::string_view kSelectFirstDay = "SELECT id FROM events WHERE day = '2024-01-01'";

class IndexShardsTest : public SessionFixture {
 protected:
  IndexShardsTest() {
    session_.run_statements("CREATE TABLE events (id int PRIMARY KEY, day date)");
  }

  bool is_sharded(std::string_view definition) {
    session_.run_statements(definition);
    return get_last_index().is_sharded;
  }

  IndexSchema get_last_index() {
    SystemObjects system_objects;
    const auto transaction = runner_->begin({});
    const auto catalog = CatalogCache(system_objects).get_catalog(**transaction);
    return (*catalog)->list_objects<TableSchema>().at(0)->indexes.back();
  }

  // Returns the shard of each entry and marker of the last index.
  std::vector<int> list_stored_shards() {
    const TreeId tree = get_last_index().tree;
    const auto transaction = runner_->begin({.is_strong = true});
    const auto cursor =
        (*transaction)->scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
    std::vector<int> shards;
    while (*cursor->advance()) {
      shards.push_back(get_shard(cursor->get_key()));
    }
    return shards;
  }

  void run_cluster_for(Duration duration) {
    writer_.get_volume().get_cluster().get_scheduler().run_for(duration);
  }

  // Gives the shard of writer_ many leaves, which follow every key that has a day.
  void create_index_with_long_shard() {
    session_.run_statements(
        "ALTER TABLE events ADD label text; CREATE INDEX ON events (day, id, label)");
    session_.run_statements(
        fmt::format("INSERT INTO events SELECT -generate_series(1, {}), NULL, repeat('x', 1900)",
                    kLongKeyCount));
    run_cluster_for(1s);
  }

  // Leaves an entry of writer_ on the first day, and a marker and an entry of peer_writer_.
  void create_moved_entry() {
    session_.run_statements(
        "CREATE INDEX ON events (day); INSERT INTO events VALUES (1, '2024-01-01')");
    peer_.run_statements("UPDATE events SET day = '2024-01-02'");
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
  run_cluster_for(15s);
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

TEST_F(IndexShardsTest, UpdateAddsMarkerThatIsRemovedWithItsEntry) {
  create_moved_entry();
  EXPECT_THAT(list_stored_shards(), ElementsAre(0, 1, kFirstMarkerShard + 1));
  EXPECT_THAT(session_.select_rows(kSelectFirstDay), ElementsAre());
  run_cluster_for(3s);
  EXPECT_THAT(list_stored_shards(), ElementsAre(1));
}

TEST_F(IndexShardsTest, MarkerOfStoppedWriterIsRemoved) {
  session_.run_statements(
      "CREATE INDEX ON events (day); INSERT INTO events VALUES (1, '2024-01-01')");
  {
    TestWriter last_writer(writer_, TestWriter::kLastSlot);
    Database last_database(loop_, last_writer);
    TestSession(last_database).run_statements("DELETE FROM events");
  }
  EXPECT_THAT(session_.select_rows(kSelectFirstDay), ElementsAre());
  EXPECT_THAT(list_stored_shards(), ElementsAre(0, kFirstMarkerShard + TestWriter::kLastSlot));
  run_cluster_for(40s);
  EXPECT_THAT(list_stored_shards(), ElementsAre());
}

TEST_F(IndexShardsTest, CompactionFailsNoSerializableScan) {
  create_moved_entry();
  // Only this many markers are compacted while a transaction is open.
  session_.run_statements("INSERT INTO events SELECT generate_series(2, 1200), '2024-01-01'");
  for (int remainder = 0; remainder < 6; ++remainder) {
    peer_.run_statements(fmt::format("BEGIN; DELETE FROM events WHERE id % 6 = {}", remainder));
    peer_.run_statements("COMMIT");
  }
  TestSession rival(database_);
  for (TestSession* reader : {&session_, &rival}) {
    reader->run_statements("BEGIN ISOLATION LEVEL SERIALIZABLE");
    EXPECT_THAT(reader->select_rows(kSelectFirstDay), ElementsAre());
  }
  ASSERT_THAT(list_stored_shards(), testing::SizeIs(testing::Gt(2048)));
  run_cluster_for(3s);
  ASSERT_THAT(list_stored_shards(), ElementsAre());
  session_.run_statements("INSERT INTO events VALUES (2, '2024-01-01')");
  session_.run_statements("COMMIT");
  EXPECT_THAT(peer_.select_rows(kSelectFirstDay), ElementsAre("2"));
  EXPECT_THAT(rival.execute_query("COMMIT"), has_responses("ERROR 40001"));
  run_cluster_for(6s);
  EXPECT_THAT(list_stored_shards(), ElementsAre(0));
}

TEST_F(IndexShardsTest, CompactionWaitsForAMigration) {
  create_moved_entry();
  peer_.run_statements("BEGIN; ALTER TABLE events ADD label text; UPDATE events SET day = NULL");
  run_cluster_for(5s);
  peer_.run_statements("COMMIT");
  run_cluster_for(5s);
  EXPECT_THAT(list_stored_shards(), ElementsAre(1));
}

TEST_F(IndexShardsTest, ConsumerOfAQueueStopsAddingMarkers) {
  session_.run_statements("CREATE INDEX ON events (day)");
  session_.run_statements("INSERT INTO events SELECT generate_series(1, 1000), '2024-01-01'");
  for (int count = 0; count < 20; ++count) {
    peer_.run_statements(
        "BEGIN; DELETE FROM events WHERE id IN (SELECT id FROM events ORDER BY day LIMIT 50)");
    peer_.run_statements("COMMIT");
  }
  EXPECT_THAT(list_stored_shards(), testing::SizeIs(testing::Le(600)));
  EXPECT_THAT(session_.select_rows(kSelectFirstDay), ElementsAre());
}

TEST_F(IndexShardsTest, OldEntryIsErasedWithoutMarker) {
  create_index_with_long_shard();
  session_.run_statements("INSERT INTO events VALUES (1, '2024-01-01')");
  peer_.run_statements("DELETE FROM events WHERE id = 1");
  EXPECT_EQ(list_stored_shards(), std::vector(kLongKeyCount, 0));
}

TEST_F(IndexShardsTest, LargeDeleteAddsFewMarkers) {
  session_.run_statements("CREATE INDEX ON events (day)");
  session_.run_statements("INSERT INTO events SELECT generate_series(1, 5000), '2024-01-01'");
  peer_.run_statements("BEGIN; DELETE FROM events");
  peer_.run_statements("COMMIT");
  EXPECT_THAT(list_stored_shards(), testing::SizeIs(testing::Le(512)));
  EXPECT_THAT(session_.select_rows(kSelectFirstDay), ElementsAre());
}

TEST_F(IndexShardsTest, KeyOfAnyAcceptedSizeCanBeDeletedByAnotherWriter) {
  session_.run_statements("ALTER TABLE events ADD label text");
  session_.run_statements("CREATE INDEX ON events (label) WITH (shard_by_writer = on)");
  std::size_t size = kMaxKeyBytes - 40;
  while (session_
             .execute_query(
                 fmt::format("INSERT INTO events VALUES ({0}, NULL, repeat('x', {0}))", size))
             .at(0) != "ERROR 54000") {
    ASSERT_LT(++size, kMaxKeyBytes);
  }
  ASSERT_GT(size, kMaxKeyBytes - 20);
  peer_.run_statements("DELETE FROM events");
  EXPECT_THAT(session_.select_rows("SELECT unnest(quorate_verify_tables())"), ElementsAre());
}

TEST_F(IndexShardsTest, ScansMatchReferenceModelWhileKeysReturnAndAreCompacted) {
  TestWriter last_writer(writer_, TestWriter::kLastSlot);
  Database last_database(loop_, last_writer);
  TestSession last_session(last_database);
  const std::array sessions = {&session_, &peer_, &last_session};
  // The entries of session_ are erased directly, and those of the others by markers.
  create_index_with_long_shard();
  std::mt19937 random(1);
  std::map<std::size_t, std::size_t> days_by_id;
  const auto change_row = [&](TestSession& session) {
    const std::size_t id = random() % 4;
    const std::size_t day = random() % 3;
    if (day == 0) {
      days_by_id.erase(id);
      session.run_statements(fmt::format("DELETE FROM events WHERE id = {}", id));
    } else {
      days_by_id[id] = day;
      session.run_statements(
          fmt::format("INSERT INTO events VALUES ({}, date '2024-01-01' + {}) ON CONFLICT (id) DO "
                      "UPDATE SET day = excluded.day",
                      id, day));
    }
  };
  const auto expect_model = [&](TestSession& session) {
    std::set<std::string> expected;
    for (const auto& [id, day] : days_by_id) {
      expected.insert(std::to_string((10 * day) + id));
    }
    // The index has both columns, so no row hides a wrong entry.
    const std::string query =
        "SELECT 10 * (day - '2024-01-01') + id FROM events WHERE day > '2024-01-01' ORDER BY ";
    EXPECT_EQ(session.select_rows(query + "day, id"), Transcript(expected.begin(), expected.end()));
    EXPECT_EQ(session.select_rows(query + "day DESC, id DESC"),
              Transcript(expected.rbegin(), expected.rend()));
  };
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    change_row(*sessions[random() % sessions.size()]);
    TestSession& session = *sessions[random() % sessions.size()];
    session.run_statements(std::array{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ",
                                      "BEGIN ISOLATION LEVEL SERIALIZABLE"}[random() % 3]);
    change_row(session);
    const auto saved_days = days_by_id;
    session.run_statements("SAVEPOINT saved");
    change_row(session);
    expect_model(session);
    run_cluster_for(std::chrono::milliseconds(random() % 200));
    if (random() % 3 == 0) {
      session.run_statements("ROLLBACK TO saved");
      days_by_id = saved_days;
    }
    change_row(session);
    session.run_statements("COMMIT");
    if (round % 100 == 50) session.run_statements("REINDEX TABLE events");
    expect_model(session_);
  }
  EXPECT_THAT(session_.select_rows("SELECT unnest(quorate_verify_tables())"), ElementsAre());
  run_cluster_for(15s);
  EXPECT_THAT(list_stored_shards(),
              testing::AllOf(testing::SizeIs(kLongKeyCount + days_by_id.size()),
                             testing::Each(testing::Lt(kFirstMarkerShard))));
}

}  // namespace
}  // namespace quorate
