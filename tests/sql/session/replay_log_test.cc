#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class ReplayTest : public SessionFixture {
 protected:
  ReplayTest() {
    session_.run_statements(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance numeric);"
        "CREATE TABLE events (id serial, token uuid, created timestamptz, note text);"
        "INSERT INTO accounts VALUES (1, 100), (2, 100);"
        "SET quorate.on_conflict = replay");
    session_.run_statements("BEGIN; UPDATE accounts SET balance = balance - 10 WHERE id = 1");
  }

  Transcript commit_after_peer(std::string_view sql = "UPDATE accounts SET balance = 50") {
    peer_.run_statements(sql);
    return session_.execute_query("COMMIT");
  }

  Transcript get_balance() {
    return peer_.select_rows("SELECT balance FROM accounts WHERE id = 1");
  }
};

TEST_F(ReplayTest, CommitsIfNoResultChanges) {
  session_.run_statements("SAVEPOINT s; SELECT id FROM accounts; RELEASE s");
  EXPECT_THAT(commit_after_peer(), has_responses("COMMIT"));
  EXPECT_THAT(get_balance(), has_responses("40"));
}

TEST_F(ReplayTest, RepeatsTimeSequenceAndRandomValues) {
  const Transcript inserted = session_.select_rows(
      "INSERT INTO events (token, created) VALUES (gen_random_uuid(), now()), "
      "(gen_random_uuid(), statement_timestamp()) RETURNING *");
  loop_.advance(std::chrono::seconds(1));
  EXPECT_THAT(commit_after_peer(), has_responses("COMMIT"));
  EXPECT_EQ(peer_.select_rows("TABLE events"), inserted);
}

TEST_F(ReplayTest, FailsIfARowChanges) {
  session_.run_statements("SELECT balance FROM accounts WHERE id = 1");
  // The value is equal, but its text is not.
  EXPECT_THAT(commit_after_peer("UPDATE accounts SET balance = 100.0"),
              has_responses("ERROR 40001"));
  EXPECT_THAT(get_balance(), has_responses("100.0"));
}

TEST_F(ReplayTest, FailsIfARowCountChanges) {
  EXPECT_THAT(commit_after_peer("DELETE FROM accounts"), has_responses("ERROR 40001"));
}

TEST_F(ReplayTest, FailsIfAStatementNowFails) {
  session_.run_statements("INSERT INTO accounts VALUES (3, 0)");
  EXPECT_THAT(commit_after_peer("INSERT INTO accounts VALUES (3, 1)"),
              has_responses("ERROR 40001"));
  EXPECT_THAT(get_balance(), has_responses("100"));
}

TEST_F(ReplayTest, ComparesOnlyTheRowsThatWereFetched) {
  session_.run_statements("DECLARE c CURSOR FOR SELECT balance FROM accounts ORDER BY id DESC");
  EXPECT_THAT(session_.select_rows("FETCH 1 FROM c"), has_responses("100"));
  EXPECT_THAT(commit_after_peer("UPDATE accounts SET balance = 50 WHERE id = 1"),
              has_responses("COMMIT"));
}

TEST_F(ReplayTest, IsNotAttemptedAfterRollbackToSavepoint) {
  session_.run_statements("SAVEPOINT s; INSERT INTO events DEFAULT VALUES; ROLLBACK TO s");
  EXPECT_THAT(commit_after_peer(), has_responses("ERROR 40001"));
}

TEST_F(ReplayTest, IsNotAttemptedAboveTheLogLimit) {
  session_.run_statements(
      fmt::format("INSERT INTO events (note) VALUES ('{}')", std::string(1U << 20U, 'x')));
  EXPECT_THAT(commit_after_peer(), has_responses("ERROR 40001"));
}

}  // namespace
}  // namespace quorate
