// Runs statements on a writer that has not yet applied the drop or change of what they use.

#include "sql/catalog/system_trees.h"
#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

class DroppedTreeTest : public SessionFixture {
 protected:
  DroppedTreeTest() {
    session_.run_statements(
        "CREATE TABLE depot (id int PRIMARY KEY, code int UNIQUE);"
        "INSERT INTO depot SELECT i, i FROM generate_series(1, 1100) i;"
        "CREATE TABLE parcel (id int PRIMARY KEY, code int REFERENCES depot (code));"
        "CREATE INDEX by_code ON parcel (code); CREATE TABLE archive (id int, code int)");
    writer_.waits_for_replication = false;
  }

  // Runs change. Its catalog commit after skipped_count others reaches the peer late, and meanwhile
  // current_write and then lagging_write run, the latter on the peer. Returns its responses.
  Transcript run_during_lag(std::string_view change, std::string_view current_write,
                            std::string_view lagging_write, int skipped_count = 0) {
    simulation::SimulatedCluster& cluster = writer_.get_volume().get_cluster();
    // A cache miss would make the peer synchronize.
    writer_.before_commit = [&] {
      if (skipped_count < 0 || lagging_write == "COMMIT") return;
      peer_.run_statements("BEGIN");
      peer_.execute_query(lagging_write);
      peer_.run_statements("ROLLBACK");
    };
    bool is_lagging = false;
    Transcript responses;
    const auto filter = cluster.add_filter([&](const simulation::Envelope& envelope) {
      if (envelope.destination != simulation::get_writer_id(1)) return true;
      const auto* chosen = envelope.get_if<ChosenEntry>();
      if (chosen != nullptr &&
          std::ranges::count(chosen->entry.header.altered_trees, kCatalogTree) > 0 &&
          skipped_count-- == 0) {
        is_lagging = true;
        cluster.get_scheduler().schedule(0ms, [&] {
          TestSession(database_).run_statements(current_write);
          cluster.get_scheduler().run_for(10ms);
          cluster.get_scheduler().schedule(50ms, [&] { is_lagging = false; });
          responses = peer_.execute_query(lagging_write);
        });
      }
      return !is_lagging || (chosen == nullptr && envelope.get_if<FetchReply>() == nullptr);
    });
    session_.run_statements(change);
    cluster.remove_filter(filter);
    writer_.before_commit = nullptr;
    return responses;
  }

  Transcript delete_parent_during_lag(std::string_view change) {
    return run_during_lag(change, "INSERT INTO parcel VALUES (1, 7)",
                          "DELETE FROM depot WHERE id = 7");
  }

  Transcript insert_child_during_lag(std::string_view change, int skipped_count) {
    return run_during_lag(change, "DELETE FROM depot WHERE id = 7",
                          "INSERT INTO parcel VALUES (1, 7)", skipped_count);
  }
};

TEST_F(DroppedTreeTest, InsertSurvivesCopyAndTruncate) {
  EXPECT_THAT(run_during_lag("INSERT INTO archive TABLE parcel; TRUNCATE parcel", "SELECT",
                             "INSERT INTO parcel VALUES (1, 7)"),
              has_responses("INSERT 0 1"));
  EXPECT_THAT(peer_.select_rows("TABLE parcel UNION ALL TABLE archive"), has_responses("1|7"));
}

TEST_F(DroppedTreeTest, InsertThatFollowsOneIntoATruncatedTableSurvives) {
  run_during_lag("TRUNCATE parcel", "INSERT INTO parcel VALUES (1)",
                 "INSERT INTO parcel VALUES (2)");
  EXPECT_THAT(peer_.select_rows("SELECT id FROM parcel ORDER BY id"), has_responses("1", "2"));
}

TEST_F(DroppedTreeTest, OldDefaultStaysOutOfARangeThatTheMigrationHasRead) {
  run_during_lag(
      "BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE archive ALTER code SET DEFAULT 7;"
      "UPDATE archive SET code = 7 WHERE code IS NULL; COMMIT",
      "SELECT", "INSERT INTO archive VALUES (1)");
  EXPECT_THAT(peer_.select_rows("TABLE archive"), has_responses("1|7"));
}

TEST_F(DroppedTreeTest, SerializableWriteFollowsAReplacedView) {
  session_.run_statements("CREATE VIEW rate AS SELECT 1 AS code; CREATE VIEW offer AS TABLE rate");
  peer_.run_statements("SET default_transaction_isolation = serializable");
  run_during_lag("CREATE OR REPLACE VIEW rate AS SELECT 7 AS code; UPDATE archive SET code = 7",
                 "SELECT", "INSERT INTO archive SELECT 1, code FROM offer");
  EXPECT_THAT(peer_.select_rows("TABLE archive"), has_responses("1|7"));
}

TEST_F(DroppedTreeTest, SerializableIndexReadLosesToATableSwap) {
  session_.run_statements("CREATE TABLE spare AS SELECT 1 AS id, 7 AS code");
  peer_.run_statements(
      "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM parcel WHERE code = 7;"
      "INSERT INTO depot VALUES (0, 0)");
  EXPECT_THAT(run_during_lag("ALTER TABLE parcel RENAME TO old; ALTER TABLE spare RENAME TO parcel;"
                             "DELETE FROM depot WHERE id = 0",
                             "SELECT", "COMMIT"),
              has_responses("ERROR 40001"));
}

TEST_F(DroppedTreeTest, OpenSerializableBlockLosesOnlyToAChangeOfItsView) {
  session_.run_statements("CREATE VIEW rate AS SELECT 1 AS code; CREATE VIEW offer AS TABLE rate");
  for (const auto& [name, response] : {std::pair("offer", "COMMIT"), {"rate", "ERROR 40001"}}) {
    peer_.run_statements("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO archive TABLE rate");
    session_.run_statements(fmt::format("CREATE OR REPLACE VIEW {} AS SELECT 7 AS code", name));
    EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses(response));
  }
}

TEST_F(DroppedTreeTest, ParentDeleteFindsTheChildAfterDropIndex) {
  EXPECT_THAT(delete_parent_during_lag("DROP INDEX by_code"), has_responses("ERROR 23503"));
}

TEST_F(DroppedTreeTest, ParentDeleteFindsTheChildAfterReindex) {
  EXPECT_THAT(delete_parent_during_lag("REINDEX TABLE parcel"), has_responses("ERROR 23503"));
}

TEST_F(DroppedTreeTest, ParentDeleteFindsTheChildAfterTruncate) {
  EXPECT_THAT(delete_parent_during_lag("TRUNCATE parcel"), has_responses("ERROR 23503"));
}

TEST_F(DroppedTreeTest, ParentDeleteFindsTheChildAfterARewrite) {
  EXPECT_THAT(delete_parent_during_lag("ALTER TABLE parcel ALTER id TYPE bigint"),
              has_responses("ERROR 23503"));
}

TEST_F(DroppedTreeTest, ChildInsertMissesTheDeletedParentAfterReindexInABlock) {
  EXPECT_THAT(insert_child_during_lag("BEGIN; REINDEX TABLE depot; COMMIT", 0),
              has_responses("ERROR 23503"));
}

TEST_F(DroppedTreeTest, ChildInsertMissesTheDeletedParentAfterOnlineReindex) {
  // The statement, the creation of the copy and its is_maintained flag precede the exchange.
  EXPECT_THAT(insert_child_during_lag("REINDEX TABLE depot", 3), has_responses("ERROR 23503"));
}

}  // namespace
}  // namespace quorate
