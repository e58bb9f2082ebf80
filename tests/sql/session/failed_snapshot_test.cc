// Statements that fail while they get a snapshot.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using FailedSnapshotTest = SessionFixture;

TEST_F(FailedSnapshotTest, CancelDuringTheLoadOfANewCatalogKeepsTheSavepoints) {
  for (const auto& [sql, expected] : {std::pair("INSERT INTO parcels VALUES (0)", "ERROR 23514"),
                                      std::pair("COMMIT", "COMMIT")}) {
    session_.run_statements("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id int)");
    session_.run_statements(
        "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE pg_class; SAVEPOINT first");
    peer_.run_statements("ALTER TABLE parcels ADD CHECK (id > 0)");
    writer_.on_interrupt_check = [&] {
      session_.get_session().interrupt(make_error(ErrorCode::kQueryCanceled, "cancel").value());
    };
    EXPECT_THAT(session_.execute_query("TABLE parcels"), has_responses("ERROR 57014"));
    writer_.on_interrupt_check = nullptr;
    EXPECT_THAT(session_.execute_query("ROLLBACK TO first"), has_responses("ROLLBACK"));
    EXPECT_THAT(session_.execute_query(sql), has_responses(expected));
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(FailedSnapshotTest, FailureAfterAnAdvisoryLockKeepsTheSavepoints) {
  session_.run_statements("CREATE TABLE parcels (id int)");
  session_.run_statements("BEGIN; SAVEPOINT first");
  session_.on_command_complete = [&](const Transcript&) { writer_.is_unavailable = true; };
  EXPECT_EQ(session_.execute_query("SELECT pg_advisory_xact_lock(1)").back(), "ERROR 57P03");
  session_.on_command_complete = nullptr;
  writer_.is_unavailable = false;
  EXPECT_THAT(session_.execute_query("ROLLBACK TO first; INSERT INTO parcels VALUES (1);"
                                     "ROLLBACK TO first; COMMIT; TABLE parcels"),
              has_responses("ROLLBACK", "INSERT 0 1", "ROLLBACK", "COMMIT", "SELECT 0"));
}

TEST_F(FailedSnapshotTest, StatementTimeoutCoversTheWaitForASnapshot) {
  session_.run_statements("SET statement_timeout = 100; BEGIN");
  writer_.after_begin = [&] { loop_.advance(std::chrono::seconds(1)); };
  EXPECT_THAT(session_.execute_query("SELECT 1"), has_responses("ERROR 57014"));
}

TEST_F(FailedSnapshotTest, TimeoutAfterTheGrantOfALockDoesNotFailItsStatement) {
  session_.run_statements(
      "SET quorate.read_consistency = strong; SET statement_timeout = 100; BEGIN");
  session_.on_command_complete = [&](const Transcript&) { loop_.advance(std::chrono::seconds(1)); };
  EXPECT_EQ(session_.execute_query("SELECT pg_advisory_lock(1)").back(), "SELECT 1");
  session_.on_command_complete = nullptr;
  EXPECT_THAT(session_.select_rows("SELECT pg_advisory_unlock(1)"), has_responses("t"));
}

TEST_F(FailedSnapshotTest, CommitWithoutASnapshotRecordsTheTransactionId) {
  session_.run_statements(
      "SET quorate.read_consistency = strong; SET statement_timeout = 100; BEGIN");
  const std::string id = session_.select_rows("SELECT txid_current()").front();
  session_.on_command_complete = [&](const Transcript&) { loop_.advance(std::chrono::seconds(1)); };
  session_.run_statements("SELECT pg_advisory_xact_lock(1)");
  session_.on_command_complete = nullptr;
  EXPECT_THAT(session_.execute_query(fmt::format("COMMIT; SELECT txid_status({})", id)),
              has_responses("COMMIT", "committed", "SELECT 1"));
}

}  // namespace
}  // namespace quorate
