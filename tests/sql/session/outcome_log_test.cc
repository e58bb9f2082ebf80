#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class OutcomeLogTest : public SessionFixture {
 protected:
  static std::string begin_with_id(TestSession& session) {
    session.run_statements("BEGIN");
    return session.select_rows("SELECT pg_current_xact_id()").at(0);
  }

  static std::string get_status(TestSession& session, std::string_view id) {
    return session.select_rows(fmt::format("SELECT pg_xact_status('{}')", id)).at(0);
  }
};

TEST_F(OutcomeLogTest, AnotherWriterSeesEveryOutcome) {
  std::vector<std::pair<std::string, std::string>> expected_statuses;
  for (const bool commits : {false, true, true, false, false, true, false}) {
    const std::string id = begin_with_id(session_);
    EXPECT_EQ(get_status(peer_, id), "in progress");
    session_.run_statements(commits ? "COMMIT" : "ROLLBACK");
    expected_statuses.emplace_back(id, commits ? "committed" : "aborted");
    EXPECT_EQ(get_status(session_, id), expected_statuses.back().second);
    loop_.run_until_idle();
  }
  for (const auto& [id, status] : expected_statuses) {
    EXPECT_EQ(get_status(peer_, id), status) << id;
  }
}

TEST_F(OutcomeLogTest, UnrecordedIdOfAnEndedEpochIsAbortedAndCannotCommit) {
  const std::string committed_id = begin_with_id(session_);
  session_.run_statements("COMMIT");
  const std::string open_id = begin_with_id(session_);
  writer_.end_epoch();
  EXPECT_EQ(get_status(peer_, committed_id), "committed");
  EXPECT_EQ(get_status(peer_, open_id), "aborted");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(OutcomeLogTest, ReplayKeepsTheIdOnlyWithinItsEpoch) {
  session_.run_statements("SET quorate.on_conflict = replay");
  const std::string replayed_id = begin_with_id(session_);
  writer_.forced_conflict_count = 1;
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
  EXPECT_EQ(get_status(peer_, replayed_id), "committed");

  const std::string fenced_id = begin_with_id(session_);
  writer_.end_epoch();
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_EQ(get_status(peer_, fenced_id), "aborted");
}

TEST_F(OutcomeLogTest, LostConflictAndDisconnectionAreAborts) {
  const std::string loser_id = begin_with_id(session_);
  writer_.forced_conflict_count = 1;
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  std::optional<TestSession> short_session(database_);
  const std::string abandoned_id = begin_with_id(*short_session);
  short_session.reset();
  loop_.run_until_idle();
  EXPECT_EQ(get_status(peer_, loser_id), "aborted");
  EXPECT_EQ(get_status(peer_, abandoned_id), "aborted");
}

TEST_F(OutcomeLogTest, AbortIsRecordedOnceTheWriterIsAvailableAgain) {
  const std::string id = begin_with_id(session_);
  writer_.is_unavailable = true;
  session_.run_statements("ROLLBACK");
  loop_.advance(std::chrono::seconds(1));
  EXPECT_EQ(get_status(peer_, id), "in progress");
  writer_.is_unavailable = false;
  loop_.advance(std::chrono::seconds(1));
  EXPECT_EQ(get_status(peer_, id), "aborted");
}

TEST_F(OutcomeLogTest, LaneReleasedAfterTheSnapshotIsNotReused) {
  TestSession other(database_);
  session_.run_statements("BEGIN; SELECT 1");
  other.run_statements("SELECT pg_current_xact_id()");
  session_.run_statements("SELECT pg_current_xact_id()");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(OutcomeLogTest, ConsecutiveCommitsShareOneEntry) {
  for (int count = 0; count < 50; ++count) {
    session_.run_statements("SELECT pg_current_xact_id()");
  }
  EXPECT_EQ(writer_.count_entries(), 1);
}

TEST_F(OutcomeLogTest, ThreadsOfOneWriterShareTransactionIdsAndRowIds) {
  Database other_database(loop_, database_);
  TestSession other_session(other_database);
  session_.run_statements("CREATE TABLE keyless (id int)");
  const std::string id = begin_with_id(session_);
  EXPECT_NE(begin_with_id(other_session), id);
  session_.run_statements("ROLLBACK");
  other_session.run_statements("COMMIT");
  EXPECT_EQ(get_status(other_session, id), "aborted");

  session_.run_statements("INSERT INTO keyless VALUES (1)");
  other_session.run_statements("INSERT INTO keyless VALUES (2)");
  EXPECT_EQ(session_.select_rows("SELECT sum(id) FROM keyless").at(0), "3");
}

}  // namespace
}  // namespace quorate
