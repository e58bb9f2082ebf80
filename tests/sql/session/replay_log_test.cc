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

TEST_F(ReplayTest, FailsIfAQueryStoresAnotherSetting) {
  const std::string query =
      "SELECT set_config('app.balance', balance::text, true) IS NULL FROM accounts WHERE id = 2";
  for (const std::string& sql :
       {query, fmt::format("DECLARE c CURSOR FOR {}; SELECT 1; FETCH c", query),
        fmt::format("INSERT INTO events (note) {}", query)}) {
    session_.run_statements("ROLLBACK; BEGIN; " + sql);
    session_.run_statements("UPDATE accounts SET balance = current_setting('app.balance')::int");
    EXPECT_THAT(commit_after_peer("UPDATE accounts SET balance = balance + 50"),
                has_responses("ERROR 40001"))
        << sql;
  }
  EXPECT_THAT(get_balance(), has_responses("250"));
}

TEST_F(ReplayTest, CommitsIfAQueryStoresTheSameSetting) {
  session_.run_statements("SELECT set_config('app.fee', '5', false)");
  session_.run_statements(
      "UPDATE accounts SET balance = balance - current_setting('app.fee')::int");
  EXPECT_THAT(commit_after_peer(), has_responses("COMMIT"));
  EXPECT_THAT(get_balance(), has_responses("35"));
  EXPECT_THAT(session_.select_rows("SHOW app.fee"), has_responses("5"));
}

TEST_F(ReplayTest, DoesNotRunSetvalAgain) {
  session_.run_statements(
      "INSERT INTO events DEFAULT VALUES; SELECT setval('events_id_seq', 100);"
      "INSERT INTO events DEFAULT VALUES");
  peer_.run_statements("INSERT INTO events DEFAULT VALUES");
  EXPECT_THAT(commit_after_peer(), has_responses("COMMIT"));
  session_.run_statements("INSERT INTO events DEFAULT VALUES");
  EXPECT_THAT(session_.select_rows("SELECT id FROM events ORDER BY id"),
              has_responses("1", "101", "102", "103"));
}

TEST_F(ReplayTest, IsNotAttemptedAfterASchemaChange) {
  for (const char* change :
       {"ALTER TABLE pairs DROP COLUMN a", "DROP TABLE pairs; CREATE TABLE pairs (b int)",
        "ALTER TABLE pairs ALTER b SET DEFAULT 7",
        "ALTER TABLE pairs RENAME TO old_pairs; CREATE TABLE pairs (b int)"}) {
    session_.run_statements(
        "ROLLBACK; DROP TABLE IF EXISTS pairs; CREATE TABLE pairs (a int, b int)");
    session_.run_statements("BEGIN; INSERT INTO pairs VALUES (1)");
    EXPECT_THAT(commit_after_peer(change), has_responses("ERROR 40001")) << change;
    EXPECT_THAT(peer_.select_rows("TABLE pairs"), has_responses()) << change;
  }
}

TEST_F(ReplayTest, IsNotAttemptedAfterAStatementThatItWouldOmit) {
  for (const char* sql : {"CREATE TABLE other ()", "SET CONSTRAINTS ALL DEFERRED",
                          "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "DISCARD SEQUENCES",
                          "PREPARE p (float8) AS SELECT $1; EXECUTE p (random())"}) {
    session_.run_statements(fmt::format("BEGIN; UPDATE accounts SET balance = 0; {}", sql));
    EXPECT_THAT(commit_after_peer("UPDATE accounts SET balance = balance + 1"),
                has_responses("ERROR 40001"))
        << sql;
  }
}

TEST_F(ReplayTest, CommitsAfterAnUnrelatedSchemaChange) {
  peer_.run_statements(
      "CREATE TABLE other (id serial); ALTER TABLE events DROP note; CREATE USER clerk");
  EXPECT_THAT(commit_after_peer(), has_responses("COMMIT"));
  EXPECT_THAT(get_balance(), has_responses("40"));
}

TEST_F(ReplayTest, IsNotAttemptedAfterAChangeOfAnIndirectDependency) {
  session_.run_statements(
      "ROLLBACK; CREATE TABLE fees AS SELECT 1 AS amount; CREATE VIEW fee AS TABLE fees;"
      "CREATE SEQUENCE receipts");
  for (const char* change :
       {"TRUNCATE fees; INSERT INTO fees VALUES (2)", "ALTER SEQUENCE receipts RESTART",
        "CREATE TABLE cards (account_id int REFERENCES accounts ON DELETE CASCADE)",
        "CREATE INDEX ON cards (account_id)"}) {
    session_.run_statements(
        "BEGIN; UPDATE accounts SET balance = (TABLE fee) + nextval('receipts')");
    peer_.run_statements(change);
    EXPECT_THAT(commit_after_peer("UPDATE accounts SET balance = balance + 1"),
                has_responses("ERROR 40001"))
        << change;
  }
}

}  // namespace
}  // namespace quorate
