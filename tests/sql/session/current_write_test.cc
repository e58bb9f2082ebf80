// Writes act on current data, and locking code that is written for READ COMMITTED stays correct.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

// The writer of session_ has not received the parcel.
class CurrentWriteTest : public LaggingSessionFixture {
 protected:
  CurrentWriteTest() {
    session_.run_statements(R"(
        CREATE TABLE parcel (id int PRIMARY KEY, status text);
        CREATE TABLE scan (id int PRIMARY KEY, parcel_id int REFERENCES parcel DEFERRABLE);
        INSERT INTO parcel VALUES (2, 'old'))");
    peer_.run_statements("INSERT INTO parcel VALUES (1, 'new'); DELETE FROM parcel WHERE id = 2");
    CHECK(session_.select_rows("SELECT id FROM parcel") == Transcript{"2"});
  }
};

struct WriteCase {
  const char* sql;
  const char* expected_tag;
};

void PrintTo(const WriteCase& write, std::ostream* output) {
  *output << write.sql;
}

class StaleWriteTest : public CurrentWriteTest, public testing::WithParamInterface<WriteCase> {};

TEST_P(StaleWriteTest, OneShotSeesTheAcknowledgedCommit) {
  EXPECT_EQ(session_.execute_query(GetParam().sql).back(), GetParam().expected_tag);
}

TEST_P(StaleWriteTest, BlockSeesTheAcknowledgedCommit) {
  session_.run_statements("BEGIN");
  EXPECT_EQ(session_.execute_query(GetParam().sql).back(), GetParam().expected_tag);
}

INSTANTIATE_TEST_SUITE_P(
    Statements, StaleWriteTest,
    testing::Values(WriteCase{"UPDATE parcel SET status = 'paid' WHERE id = 1", "UPDATE 1"},
                    WriteCase{"DELETE FROM parcel WHERE status = 'new'", "DELETE 1"},
                    WriteCase{"INSERT INTO scan VALUES (1, 1)", "INSERT 0 1"},
                    WriteCase{"INSERT INTO parcel VALUES (2)", "INSERT 0 1"},
                    WriteCase{"INSERT INTO parcel VALUES (2) ON CONFLICT DO NOTHING", "INSERT 0 1"},
                    WriteCase{"SELECT 1 FROM parcel WHERE id = 1 FOR UPDATE", "SELECT 1"}));

TEST_F(CurrentWriteTest, OneShotCopiesCurrentRows) {
  EXPECT_THAT(session_.select_rows("INSERT INTO scan SELECT id FROM parcel RETURNING id"),
              has_responses("1"));
}

TEST_F(CurrentWriteTest, BlockCopiesCurrentRows) {
  session_.run_statements("BEGIN; INSERT INTO scan SELECT id FROM parcel");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT id FROM scan"), has_responses("1"));
}

TEST_F(CurrentWriteTest, CommitJustAfterTheFirstQueryDoesNotCountAsMissed) {
  for (const std::string_view start : {"BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED",
                                       "BEGIN; SELECT pg_advisory_xact_lock(1)"}) {
    session_.run_statements(
        fmt::format("{}; INSERT INTO scan SELECT length(status) FROM parcel", start));
    peer_.run_statements("UPDATE parcel SET status = status || '+'");
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT")) << start;
  }
}

TEST_F(CurrentWriteTest, ReplayRepairsAStaleRead) {
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements("BEGIN; INSERT INTO scan SELECT id FROM parcel");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT id FROM scan"), has_responses("1"));
}

TEST_F(CurrentWriteTest, DeferredCheckSeesTheAcknowledgedCommit) {
  session_.run_statements("BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO scan VALUES (1, 1)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(CurrentWriteTest, ReadCommittedReportsNoViolationThatALaterCommitHasRemoved) {
  for (const std::string_view check : {"COMMIT", "SET CONSTRAINTS ALL IMMEDIATE"}) {
    session_.run_statements(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SET CONSTRAINTS ALL DEFERRED;"
        "INSERT INTO scan VALUES (1, 3)");
    peer_.run_statements("INSERT INTO parcel VALUES (3)");
    EXPECT_THAT(session_.execute_query(check), has_responses("ERROR 40001")) << check;
    peer_.run_statements("DELETE FROM parcel WHERE id = 3");
  }
}

TEST_F(CurrentWriteTest, SnapshotAfterAnAdvisoryLockIsCurrent) {
  run_before_commit([&] { peer_.run_statements("INSERT INTO parcel VALUES (3)"); });
  session_.run_statements("BEGIN; SELECT pg_advisory_xact_lock(1)");
  EXPECT_THAT(session_.execute_query("DELETE FROM parcel WHERE id = 3"), has_responses("DELETE 1"));
}

TEST_F(CurrentWriteTest, BlockThatOnlyReadsCommits) {
  session_.run_statements("BEGIN; TABLE parcel");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(CurrentWriteTest, ReadCommittedSeesEachCommitUntilItWrites) {
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT start");
  session_.run_statements("SELECT FROM pg_class");
  peer_.run_statements("ALTER TABLE parcel ADD weight int");
  EXPECT_THAT(session_.select_rows("TABLE parcel"), has_responses("1|new|NULL"));
  peer_.run_statements("UPDATE parcel SET weight = 3");
  EXPECT_THAT(session_.select_rows("SELECT weight FROM parcel"), has_responses("3"));
  session_.run_statements("ROLLBACK TO start");
  EXPECT_THAT(session_.execute_query("UPDATE parcel SET weight = 4"), has_responses("UPDATE 1"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

class RowLockTest : public SessionFixture {
 protected:
  RowLockTest() {
    session_.run_statements(R"(
        CREATE TABLE invoice (id int PRIMARY KEY, total int);
        CREATE TABLE line (invoice_id int, number int, cents int, PRIMARY KEY (invoice_id, number));
        INSERT INTO invoice VALUES (1), (2))");
  }

  // Closes invoice 1 while the peer adds a line to invoice_id.
  Transcript close_invoice_beside(int invoice_id) {
    peer_.run_statements(fmt::format(R"(
        BEGIN; SELECT 1 FROM invoice WHERE id = {0} AND total IS NULL FOR SHARE;
        INSERT INTO line VALUES ({0}, 1, 80))",
                                     invoice_id));
    session_.run_statements("BEGIN; SELECT 1 FROM invoice WHERE id = 1 FOR UPDATE");
    peer_.run_statements("COMMIT");
    session_.run_statements(R"(
        UPDATE invoice SET total = (SELECT coalesce(sum(cents), 0) FROM line WHERE invoice_id = 1)
        WHERE id = 1)");
    return session_.execute_query("COMMIT");
  }
};

TEST_F(RowLockTest, ReadAfterALockMustBeCurrent) {
  EXPECT_THAT(close_invoice_beside(1), has_responses("ERROR 40001"));
}

TEST_F(RowLockTest, ReplayReadsWhatTheOtherLockHolderWrote) {
  session_.run_statements("SET quorate.on_conflict = replay");
  EXPECT_THAT(close_invoice_beside(1), has_responses("COMMIT"));
  EXPECT_THAT(peer_.select_rows("SELECT total FROM invoice WHERE id = 1"), has_responses("80"));
}

TEST_F(RowLockTest, OtherRowsOfTheSameLeavesCauseNoFailure) {
  EXPECT_THAT(close_invoice_beside(2), has_responses("COMMIT"));
}

}  // namespace
}  // namespace quorate
