// The effect of ROLLBACK TO on named locks.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using SavepointLockTest = SessionFixture;

TEST_F(SavepointLockTest, KeepsTheRowLocksOfAnEarlierCursor) {
  session_.run_statements("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)");
  session_.run_statements("BEGIN; DECLARE claim CURSOR FOR TABLE jobs FOR UPDATE SKIP LOCKED");
  session_.run_statements("SAVEPOINT first; ROLLBACK TO first");
  EXPECT_THAT(session_.select_rows("FETCH claim"), has_responses("1"));
  EXPECT_THAT(peer_.select_rows("TABLE jobs FOR UPDATE SKIP LOCKED"), has_responses());
}

TEST_F(SavepointLockTest, DoesNotResumeTheFailedStatement) {
  session_.run_statements("BEGIN; SAVEPOINT first");
  EXPECT_EQ(
      session_.execute_query("SELECT pg_advisory_lock(6 / key) FROM unnest(ARRAY[1, 0, 2]) key")
          .back(),
      "ERROR 22012");
  EXPECT_EQ(session_
                .execute_batch(
                    {ParseRequest{.sql = "ROLLBACK TO first"}, BindRequest{}, ExecuteRequest{}})
                .back(),
            "ROLLBACK");
  EXPECT_THAT(peer_.select_rows("SELECT pg_try_advisory_lock(6), pg_try_advisory_lock(3)"),
              has_responses("f|t"));
}

TEST_F(SavepointLockTest, FailureReleasesTheLocksOfItsSubtransaction) {
  session_.run_statements(
      "BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT first; SELECT pg_advisory_xact_lock(2)");
  EXPECT_THAT(session_.execute_query("SELECT 1 / 0"), has_responses("ERROR 22012"));
  EXPECT_THAT(peer_.select_rows("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"),
              has_responses("f|t"));
}

}  // namespace
}  // namespace quorate
