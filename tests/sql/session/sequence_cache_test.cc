#include <set>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class SequenceCacheTest : public SessionFixture {
 protected:
  SequenceCacheTest() { session_.run_statements("CREATE SEQUENCE ids"); }

  static Transcript generate_values(TestSession& session, int count) {
    return session.select_rows(
        fmt::format("SELECT nextval('ids') FROM generate_series(1, {})", count));
  }
};

TEST_F(SequenceCacheTest, SessionsNeverShareAValue) {
  std::set<std::string> values;
  for (int round = 0; round < 20; ++round) {
    for (TestSession* session : {&session_, &peer_}) {
      std::ranges::copy(generate_values(*session, 7), std::inserter(values, values.end()));
    }
  }
  EXPECT_EQ(values.size(), 20 * 2 * 7);
}

TEST_F(SequenceCacheTest, BusySessionReservesFewRangesWithoutGaps) {
  const std::uint64_t initial_count = writer_.one_shot_count;
  EXPECT_EQ(generate_values(session_, 1000).back(), "1000");
  EXPECT_EQ(writer_.one_shot_count - initial_count, 10);
}

TEST_F(SequenceCacheTest, RangeGrowsToWhatOtherSessionsReservedMeanwhile) {
  EXPECT_THAT(generate_values(session_, 1), has_responses("1"));
  generate_values(peer_, 127);
  const std::uint64_t initial_count = writer_.one_shot_count;
  EXPECT_EQ(generate_values(session_, 127).back(), "255");
  EXPECT_EQ(writer_.one_shot_count - initial_count, 1);
}

TEST_F(SequenceCacheTest, RarelyUsedSequenceIsConsecutiveAcrossSessions) {
  for (int value = 1; value <= 6; ++value) {
    EXPECT_THAT(generate_values(value % 2 == 0 ? session_ : peer_, 1),
                has_responses(std::to_string(value)));
    loop_.advance(std::chrono::seconds(10));
  }
}

TEST_F(SequenceCacheTest, OnlySetvalAndRestartDiscardRangesOfOtherWriters) {
  generate_values(session_, 4);
  peer_.run_statements("CREATE TABLE unrelated ()");
  EXPECT_THAT(generate_values(session_, 1), has_responses("5"));
  peer_.run_statements("SELECT setval('ids', 100)");
  EXPECT_THAT(generate_values(session_, 2), has_responses("101", "102"));
  peer_.run_statements("ALTER SEQUENCE ids RESTART WITH 50");
  EXPECT_THAT(generate_values(session_, 1), has_responses("50"));
}

TEST_F(SequenceCacheTest, ReexecutionRepeatsValuesAndCurrval) {
  session_.run_statements("CREATE TABLE pairs (previous bigint, next bigint)");
  generate_values(session_, 2);
  writer_.forced_conflict_count = 2;
  EXPECT_THAT(
      session_.select_rows("INSERT INTO pairs VALUES (currval('ids'), nextval('ids')) RETURNING *"),
      has_responses("2|3"));
}

TEST_F(SequenceCacheTest, RolledBackSequenceLeavesNoStateForItsSuccessor) {
  session_.run_statements("BEGIN; CREATE SEQUENCE other; SELECT nextval('other'); ROLLBACK");
  session_.run_statements("CREATE SEQUENCE other");
  EXPECT_THAT(session_.select_rows("SELECT nextval('other')"), has_responses("1"));
}

}  // namespace
}  // namespace quorate
