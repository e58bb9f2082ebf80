// A named row lock replaces the check of the row's leaf, but no other check.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class SkipLockedTest : public LaggingSessionFixture {
 protected:
  SkipLockedTest() {
    session_.run_statements(
        "CREATE TABLE jobs (id int PRIMARY KEY, due timestamp DEFAULT '2027-01-01', note text "
        "DEFAULT 'ok');"
        "CREATE INDEX ON jobs (due); INSERT INTO jobs VALUES (1), (2), (3);"
        "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)");
  }

  static constexpr std::string_view kClaimJob =
      "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
  const std::string delete_job_ = fmt::format("DELETE FROM jobs WHERE id = ({})", kClaimJob);
};

TEST_F(SkipLockedTest, ConflictsWithAMoveOfTheRowsIndexEntry) {
  session_.run_statements("BEGIN; " + delete_job_);
  peer_.run_statements("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (1)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(strong_reader_.select_rows("SELECT unnest(quorate_verify_tables())"),
              has_responses());
}

TEST_F(SkipLockedTest, WorkersWhoseFirstStatementScansTheQueueAllCommit) {
  for (TestSession* worker : {&session_, &strong_reader_}) {
    worker->run_statements(
        "BEGIN; DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE id <= (SELECT count(note) "
        "FROM jobs) LIMIT 1 FOR UPDATE SKIP LOCKED)");
  }
  for (TestSession* worker : {&session_, &strong_reader_}) {
    EXPECT_THAT(worker->execute_query("COMMIT"), has_responses("COMMIT"));
  }
}

TEST_F(SkipLockedTest, SplitByTheLockHolderDoesNotHideItsLock) {
  peer_.run_statements("BEGIN; SELECT FROM jobs WHERE id = 3 FOR UPDATE SKIP LOCKED");
  session_.run_statements("UPDATE jobs SET note = 'no' WHERE id = 1");
  session_.run_statements("BEGIN; UPDATE jobs SET note = 'up' WHERE id = 3");
  peer_.run_statements("COMMIT");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SkipLockedTest, SplitDoesNotHideAWriteThatItsTransactionUndid) {
  session_.run_statements("INSERT INTO jobs SELECT generate_series(4, 2000)");
  session_.run_statements("BEGIN; DELETE FROM jobs WHERE id = 500");
  peer_.run_statements(
      "UPDATE jobs SET note = repeat('x', 200) WHERE id = 500;"
      "UPDATE jobs SET note = 'ok' WHERE id = 500");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SkipLockedTest, DoesNotMissARowThatWasCommittedBeforeALaterStatement) {
  for (const std::string& start :
       {"BEGIN ISOLATION LEVEL READ COMMITTED; " + delete_job_,
        std::string("BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE unbuffered ()"),
        std::string("BEGIN; TABLE depots; SELECT pg_advisory_xact_lock(1)")}) {
    strong_reader_.run_statements(start);
    peer_.run_statements("INSERT INTO jobs VALUES (0)");
    strong_reader_.run_statements(kClaimJob);
    EXPECT_THAT(strong_reader_.execute_query("COMMIT"), has_responses("ERROR 40001")) << start;
    peer_.run_statements("DELETE FROM jobs WHERE id = 0");
  }
}

TEST_F(SkipLockedTest, DoesNotMissARowThatWasCommittedBeforeTheTransaction) {
  session_.run_statements("DELETE FROM jobs");
  peer_.run_statements("INSERT INTO jobs VALUES (4); INSERT INTO depots VALUES (2)");
  session_.run_statements("BEGIN; SELECT FROM depots WHERE id = 1");
  EXPECT_THAT(session_.execute_query(kClaimJob), has_responses("ERROR 40001"));
}

TEST_F(SkipLockedTest, LaterStatementIgnoresTheJobsThatOtherWorkersHaveFinished) {
  session_.run_statements("INSERT INTO jobs VALUES (4)");
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; " + delete_job_);
  peer_.run_statements(
      "DELETE FROM jobs WHERE id = 2; UPDATE jobs SET note = 'done' WHERE id = 3;"
      "INSERT INTO jobs VALUES (5)");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("4"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, RepeatableReadIgnoresLaterCommitsAfterARowLock) {
  session_.run_statements("BEGIN; " + delete_job_);
  peer_.run_statements("INSERT INTO jobs VALUES (0)");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("2"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, UnbufferedTransactionSkipsAChangedRowButNotItsOwn) {
  session_.run_statements("BEGIN; CREATE TABLE unbuffered (); INSERT INTO jobs VALUES (4)");
  peer_.run_statements("DELETE FROM jobs WHERE id = 1");
  EXPECT_THAT(session_.select_rows("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"),
              has_responses("2", "3", "4"));
}

}  // namespace
}  // namespace quorate
