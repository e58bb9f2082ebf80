// Which snapshot a statement gets, and which output of a failed execution reaches the client.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class SnapshotChoiceTest : public LaggingSessionFixture {
 protected:
  SnapshotChoiceTest() {
    session_.run_statements(R"(
        CREATE TABLE parcels (id serial PRIMARY KEY, weight int); INSERT INTO parcels VALUES (1, 0);
        CREATE VIEW locked_parcels AS SELECT id FROM parcels FOR UPDATE;
        CREATE TABLE imports (id int))");
  }

  // Commits parcel 2, which the writer of session_ does not receive.
  void insert_remote_parcel() {
    peer_.run_statements("INSERT INTO parcels VALUES (2, 0)");
    CHECK(session_.select_rows("SELECT max(id) FROM parcels") == Transcript{"1"});
  }
};

TEST_F(SnapshotChoiceTest, CancelledOneShotSendsNoUnconfirmedRows) {
  insert_remote_parcel();
  session_.on_command_complete = [&](const Transcript&) {
    session_.get_session().interrupt(Error({.code = ErrorCode::kQueryCanceled}));
  };
  EXPECT_THAT(session_.execute_query("SELECT max(id) FROM parcels; INSERT INTO imports VALUES (1)"),
              has_responses("ERROR 57014"));
}

TEST_F(SnapshotChoiceTest, SavepointTakesNoSnapshot) {
  strong_reader_.run_statements("BEGIN; SAVEPOINT first; SAVEPOINT second; RELEASE second");
  insert_remote_parcel();
  EXPECT_THAT(strong_reader_.select_rows("SELECT max(id) FROM parcels"), has_responses("2"));
}

TEST_F(SnapshotChoiceTest, ReadCommittedWriteAfterAnAdvisoryLockGetsASnapshot) {
  strong_reader_.run_statements(
      "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock(1)");
  insert_remote_parcel();
  EXPECT_THAT(strong_reader_.execute_query("DELETE FROM parcels"), has_responses("DELETE 2"));
}

TEST_F(SnapshotChoiceTest, SavepointBeforeTheSnapshotUndoesWritesAndKeepsTheNewCatalog) {
  strong_reader_.run_statements("BEGIN; SAVEPOINT first; ROLLBACK TO first");
  peer_.run_statements("ALTER TABLE imports ALTER id TYPE text");
  strong_reader_.run_statements("INSERT INTO imports VALUES ('a')");
  strong_reader_.run_statements("ROLLBACK TO first; INSERT INTO imports VALUES ('b'); COMMIT");
  EXPECT_THAT(strong_reader_.select_rows("TABLE imports"), has_responses("b"));
}

TEST_F(SnapshotChoiceTest, SavepointBeforeTheSnapshotFixesTheIsolationLevel) {
  session_.run_statements("BEGIN; SAVEPOINT first");
  EXPECT_THAT(session_.execute_query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"),
              has_responses("ERROR 25001"));
}

TEST_F(SnapshotChoiceTest, WriteAfterAReadOnlySavepointIsConfirmed) {
  insert_remote_parcel();
  session_.run_statements(
      "BEGIN; SAVEPOINT first; SET TRANSACTION READ ONLY; SELECT 1; ROLLBACK TO first");
  EXPECT_THAT(session_.execute_query("DELETE FROM parcels WHERE id = 2"),
              has_responses("DELETE 1"));
}

TEST_F(SnapshotChoiceTest, EachQueryOfAReadCommittedBatchGetsASnapshot) {
  session_.run_statements("SET default_transaction_isolation = 'read committed'");
  session_.on_command_complete = [&](const Transcript&) {
    peer_.run_statements("UPDATE parcels SET weight = 5");
  };
  EXPECT_THAT(session_.execute_query("SELECT weight FROM parcels; SELECT weight FROM parcels"),
              has_responses("0", "SELECT 1", "5", "SELECT 1"));
}

TEST_F(SnapshotChoiceTest, WriteOnATableWithManyConflictsKeepsItsSnapshot) {
  for (int count = 0; count < 40; ++count) {
    TestSession loser(database_);
    loser.run_statements("BEGIN; SELECT 1");
    session_.run_statements("UPDATE parcels SET weight = weight + 1");
    ASSERT_THAT(loser.execute_query("SELECT weight FROM parcels FOR UPDATE; COMMIT"),
                has_responses(std::to_string(count), "SELECT 1", "ERROR 40001"));
  }
}

TEST_F(SnapshotChoiceTest, LockAfterAQueryOfTheSameBatchSeesCurrentData) {
  insert_remote_parcel();
  EXPECT_EQ(
      session_.execute_query("TABLE imports; SELECT * FROM locked_parcels WHERE id = 2").back(),
      "SELECT 1");
}

TEST_F(SnapshotChoiceTest, QueryThatStartsAtBindCountsAsAQueryOfTheBatch) {
  EXPECT_EQ(session_
                .execute_batch({ParseRequest{.sql = "TABLE imports"}, BindRequest{},
                                ParseRequest{.sql = "TABLE locked_parcels"}, BindRequest{},
                                ExecuteRequest{}})
                .back(),
            "SELECT 1");
}

TEST_F(SnapshotChoiceTest, UnpreparedQueryHasTheColumnsOfItsSnapshot) {
  TestSession administrator(database_);
  // Adds a column after the first snapshot of a query, which is that of its preparation.
  int begin_count = 0;
  writer_.after_begin = [&] {
    if (++begin_count == 1) administrator.run_statements("ALTER TABLE parcels ADD note text");
  };
  EXPECT_THAT(
      session_.execute_batch({ParseRequest{.sql = "TABLE parcels"}, BindRequest{},
                              DescribeRequest{.target = RequestTarget::kPortal}, ExecuteRequest{}}),
      testing::Contains("1|0|NULL"));
  EXPECT_EQ(session_.last_columns.size(), 3);
  writer_.after_begin = nullptr;
}

TEST_F(SnapshotChoiceTest, FailedTransactionChainsTheModesThatItInherited) {
  session_.run_statements("BEGIN ISOLATION LEVEL SERIALIZABLE; COMMIT AND CHAIN");
  EXPECT_EQ(session_.execute_query("SET TRANSACTION READ ONLY; SELECT 1 / 0").back(),
            "ERROR 22012");
  session_.run_statements("ROLLBACK AND CHAIN");
  EXPECT_THAT(session_.select_rows("SHOW transaction_isolation"), has_responses("serializable"));
  EXPECT_THAT(session_.select_rows("SHOW transaction_read_only"), has_responses("off"));
}

TEST_F(SnapshotChoiceTest, PreparedLiteralSurvivesAnUnrelatedSchemaChange) {
  session_.run_statements(
      "SET DateStyle = DMY; PREPARE day AS SELECT date '02/01/2027' FROM parcels");
  session_.run_statements("SET DateStyle = MDY; ALTER TABLE imports ADD note text");
  EXPECT_THAT(session_.select_rows("EXECUTE day"), has_responses("2027-01-02"));
}

TEST_F(SnapshotChoiceTest, SetvalStoresNoUnconfirmedRead) {
  insert_remote_parcel();
  EXPECT_THAT(session_.execute_query(
                  "DELETE FROM imports; SELECT setval('parcels_id_seq', max(id)) FROM parcels"),
              has_responses("DELETE 0", "2", "SELECT 1"));
}

TEST_F(SnapshotChoiceTest, SetvalOfABlockStoresNoStaleRead) {
  insert_remote_parcel();
  EXPECT_THAT(
      session_.execute_query("BEGIN; SELECT setval('parcels_id_seq', max(id)) FROM parcels"),
      has_responses("BEGIN", "2", "SELECT 1"));
}

class StaleSetvalTest : public SnapshotChoiceTest,
                        public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    Statements, StaleSetvalTest,
    testing::Values(
        R"(BEGIN; SELECT set_config('application_name', max(id)::text, true) FROM parcels;
           SELECT setval('parcels_id_seq', current_setting('application_name')::int))",
        R"(SELECT set_config('application_name', max(id)::text, true) FROM parcels;
           SELECT setval('parcels_id_seq', current_setting('application_name')::int))",
        "BEGIN; CREATE TABLE result AS SELECT setval('parcels_id_seq', max(id)) FROM parcels",
        "CREATE TABLE result AS SELECT setval('parcels_id_seq', max(id)) FROM parcels"),
    [](const auto& instance) { return fmt::format("statement_{}", instance.index); });

TEST_P(StaleSetvalTest, StoresNoStaleMaximum) {
  insert_remote_parcel();
  const std::string response = session_.execute_query(GetParam()).back();
  EXPECT_THAT(peer_.select_rows("SELECT last_value, is_called FROM parcels_id_seq"),
              has_responses(response == "ERROR 40001" ? "1|f" : "2|t"));
}

TEST_F(SnapshotChoiceTest, ReplacedReadCommittedSnapshotIsRenewedWithItsCatalog) {
  TestSession administrator(database_);
  session_.run_statements("SET default_transaction_isolation = 'read committed'");
  // The schema changes between the replacement of the snapshot and its renewal.
  session_.on_command_complete = [&, is_first = true](const Transcript&) mutable {
    if (!std::exchange(is_first, false)) return;
    writer_.after_begin = [&, has_run = false]() mutable {
      if (!std::exchange(has_run, true)) administrator.run_statements("DROP VIEW locked_parcels");
    };
  };
  EXPECT_THAT(
      session_.execute_query(
          "SELECT nextval('parcels_id_seq'); SELECT nextval('parcels_id_seq') FROM parcels"),
      has_responses("1", "SELECT 1", "2", "SELECT 1"));
  writer_.after_begin = nullptr;
}

class WritingPlanTest : public SnapshotChoiceTest,
                        public testing::WithParamInterface<std::string> {};

TEST_P(WritingPlanTest, SeesTheAcknowledgedCommit) {
  session_.run_statements("PREPARE step AS SELECT 1; PREPARE lock AS TABLE locked_parcels");
  insert_remote_parcel();
  EXPECT_THAT(session_.execute_query(GetParam()), testing::Contains("2"));
}

INSTANTIATE_TEST_SUITE_P(
    Statements, WritingPlanTest,
    testing::Values("SELECT setval('parcels_id_seq', max(id)) FROM parcels",
                    "SELECT * FROM (SELECT id FROM parcels WHERE id = 2 FOR UPDATE) AS locked",
                    "SELECT 1; SELECT * FROM locked_parcels WHERE id = 2", "EXECUTE lock",
                    "DEALLOCATE step; PREPARE step AS DELETE FROM parcels WHERE id = 2 RETURNING "
                    "id; EXECUTE step"));

}  // namespace
}  // namespace quorate
