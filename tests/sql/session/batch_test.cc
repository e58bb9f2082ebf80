#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;

class BatchTest : public SessionFixture {
 protected:
  BatchTest() {
    session_.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, total int NOT NULL);"
        "INSERT INTO counters VALUES (1, 0), (2, 0), (3, 0)");
  }

  static std::vector<Request> make_pipeline(std::initializer_list<std::string_view> statements) {
    std::vector<Request> requests;
    for (const std::string_view sql : statements) {
      requests.insert(requests.end(), {ParseRequest{.sql = sql}, BindRequest{}, ExecuteRequest{}});
    }
    return requests;
  }

  void increment_on_peer_before_commit() {
    run_before_commit([this] { peer_.run_statements(kIncrement); });
  }

  static constexpr std::string_view kIncrement =
      "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total";
};

TEST_F(BatchTest, AutocommitLoserIsReexecutedAndShowsOnlyItsLastResult) {
  increment_on_peer_before_commit();
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("2", "UPDATE 1"));
  EXPECT_EQ(session_.streamed_row_count, 0);
}

TEST_F(BatchTest, QueryThatWritesOnlyInItsPlanIsReexecuted) {
  peer_.run_statements("CREATE VIEW locked AS SELECT total FROM counters WHERE id = 1 FOR UPDATE");
  for (const char* sql : {"TABLE locked", "SELECT 1; TABLE locked", "BEGIN; TABLE locked; COMMIT",
                          "SELECT (SELECT total FROM counters WHERE id = 1 FOR UPDATE)"}) {
    writer_.forced_conflict_count = 1;
    EXPECT_THAT(session_.execute_query(sql).back(), testing::Not(HasSubstr("ERROR"))) << sql;
    EXPECT_EQ(writer_.forced_conflict_count, 0) << sql;
  }
  session_.run_statements("PREPARE lock_counter AS TABLE locked");
  writer_.forced_conflict_count = 1;
  EXPECT_EQ(session_.execute_batch(make_pipeline({"EXECUTE lock_counter"})).back(), "SELECT 1");
  EXPECT_EQ(session_.streamed_row_count, 0);
}

TEST_F(BatchTest, BlockWithinOneQueryIsReexecuted) {
  increment_on_peer_before_commit();
  EXPECT_THAT(session_.execute_query(fmt::format("BEGIN; {}; COMMIT; SELECT 7", kIncrement)),
              has_responses("BEGIN", "2", "UPDATE 1", "COMMIT", "7", "SELECT 1"));
  EXPECT_EQ(session_.get_session().get_transaction_status(), TransactionStatus::kIdle);
}

TEST_F(BatchTest, EarlierBeginDoesNotPreventReexecution) {
  session_.run_statements("BEGIN");
  increment_on_peer_before_commit();
  EXPECT_THAT(session_.execute_query(fmt::format("{}; COMMIT", kIncrement)),
              has_responses("2", "UPDATE 1", "COMMIT"));
}

TEST_F(BatchTest, InteractiveLoserGetsErrorThatNamesTheTable) {
  session_.run_statements(fmt::format("BEGIN; {}", kIncrement));
  peer_.run_statements(kIncrement);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(session_.last_error.message, HasSubstr(R"(table "counters")"));
  EXPECT_EQ(session_.get_session().get_transaction_status(), TransactionStatus::kIdle);
}

TEST_F(BatchTest, FailedImplicitCommitReplacesTheLastCommandTag) {
  writer_.forced_conflict_count = 1;
  // The cursor makes the transaction interactive.
  EXPECT_THAT(session_.execute_query("DECLARE c CURSOR FOR SELECT 1; DELETE FROM counters"),
              has_responses("DECLARE CURSOR", "ERROR 40001"));
}

TEST_F(BatchTest, ExhaustedRetriesDiscardOutputAndPreparedStatements) {
  session_.run_statements("SET quorate.max_retries = 2");
  const std::vector<Request> requests = {ParseRequest{.statement_name = "s", .sql = kIncrement},
                                         BindRequest{.statement_name = "s"}, ExecuteRequest{}};
  writer_.forced_conflict_count = 3;
  EXPECT_THAT(session_.execute_batch(requests), has_responses("ERROR 40001"));

  writer_.forced_conflict_count = 2;
  EXPECT_THAT(session_.execute_batch(requests),
              has_responses("ParseComplete", "BindComplete", "1", "UPDATE 1"));
}

TEST_F(BatchTest, ReexecutionRestoresSettingsStatementsAndPortals) {
  session_.run_statements("SET app.trace = ''; PREPARE old AS SELECT 1");
  writer_.forced_conflict_count = 1;
  std::vector<Request> requests = {ParseRequest{.sql = kIncrement}, BindRequest{.portal_name = "p"},
                                   ExecuteRequest{.portal_name = "p"}};
  std::ranges::copy(
      make_pipeline({"SELECT set_config('app.trace', current_setting('app.trace') || 'x', false)",
                     "DEALLOCATE old"}),
      std::back_inserter(requests));
  EXPECT_EQ(session_.execute_batch(requests).back(), "DEALLOCATE");
  EXPECT_THAT(session_.select_rows("SHOW app.trace"), has_responses("x"));
}

TEST_F(BatchTest, ResponsesBeforeAFailedStatementStandButItsWritesDoNot) {
  EXPECT_THAT(session_.execute_query(fmt::format("{}; SELECT 1 / 0; SELECT 2", kIncrement)),
              has_responses("1", "UPDATE 1", "ERROR 22012"));
  EXPECT_THAT(session_.select_rows("SELECT sum(total) FROM counters"), has_responses("0"));
}

TEST_F(BatchTest, FailureInsideOneShotBlockLeavesItFailed) {
  EXPECT_EQ(session_.execute_query("BEGIN; DELETE FROM counters; SELECT 1 / 0; COMMIT").back(),
            "ERROR 22012");
  EXPECT_EQ(session_.get_session().get_transaction_status(), TransactionStatus::kFailed);
  EXPECT_THAT(session_.execute_query("SELECT 1"), has_responses("ERROR 25P02"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ROLLBACK"));
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM counters"), has_responses("3"));
}

TEST_F(BatchTest, ReadOnlyQueryStreamsUnlessSerializable) {
  session_.run_statements("SELECT * FROM counters");
  EXPECT_EQ(session_.streamed_row_count, 3);
  session_.run_statements("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM counters; COMMIT");
  EXPECT_EQ(session_.streamed_row_count, 3);
}

TEST_F(BatchTest, WriteSkewFailsOnlyUnderSerializable) {
  writer_.split_leaves();
  const auto commit_skewed = [&](std::string_view level) {
    const std::string start =
        fmt::format("BEGIN ISOLATION LEVEL {}; SELECT sum(total) FROM counters;", level);
    session_.run_statements(start + "UPDATE counters SET total = total + 1 WHERE id = 1");
    peer_.run_statements(start + "UPDATE counters SET total = total + 1 WHERE id = 2; COMMIT");
    return session_.execute_query("COMMIT");
  };
  EXPECT_THAT(commit_skewed("REPEATABLE READ"), has_responses("COMMIT"));
  EXPECT_THAT(commit_skewed("SERIALIZABLE"), has_responses("ERROR 40001"));
}

TEST_F(BatchTest, FlushKeepsTheImplicitTransactionOpenUntilSync) {
  session_.execute_batch(make_pipeline({kIncrement}), BatchEnd::kFlush);
  EXPECT_THAT(peer_.select_rows("SELECT sum(total) FROM counters"), has_responses("0"));
  EXPECT_THAT(session_.execute_batch({}), has_responses());
  EXPECT_THAT(peer_.select_rows("SELECT sum(total) FROM counters"), has_responses("1"));
}

TEST_F(BatchTest, DescribeWithFlushTakesNoSnapshot) {
  session_.execute_batch({ParseRequest{.sql = kIncrement}, DescribeRequest{}}, BatchEnd::kFlush);
  EXPECT_EQ(session_.last_columns.at(0).name, "total");
  increment_on_peer_before_commit();
  EXPECT_THAT(session_.execute_batch({BindRequest{}, ExecuteRequest{}}),
              has_responses("BindComplete", "2", "UPDATE 1"));
}

TEST_F(BatchTest, SuspendedPortalDoesNotSeeLaterWrites) {
  session_.run_statements("BEGIN");
  const ExecuteRequest fetch{.portal_name = "p", .row_limit = 2};
  EXPECT_THAT(session_.execute_batch({ParseRequest{.sql = "SELECT id FROM counters"},
                                      BindRequest{.portal_name = "p"}, fetch}),
              has_responses("ParseComplete", "BindComplete", "1", "2", "PortalSuspended"));
  session_.run_statements("UPDATE counters SET id = 4 WHERE id = 3");
  EXPECT_THAT(session_.execute_batch({fetch}), has_responses("3", "SELECT 1"));
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.execute_batch({fetch}), has_responses("ERROR 34000"));
}

TEST_F(BatchTest, PreparedStatementFollowsSchemaChangesOfAnotherWriter) {
  session_.run_statements("PREPARE ids AS SELECT id FROM counters WHERE total = $1");
  session_.run_statements("PREPARE everything AS SELECT * FROM counters");
  peer_.run_statements(
      "TRUNCATE counters; ALTER TABLE counters ADD note text, ALTER total TYPE bigint;"
      "INSERT INTO counters VALUES (9, 5)");
  EXPECT_THAT(session_.select_rows("EXECUTE ids(5)"), has_responses("9"));
  EXPECT_THAT(session_.execute_query("EXECUTE everything"), has_responses("ERROR 0A000"));
}

TEST_F(BatchTest, SessionsThatPrepareTheSameStatementsStayIndependent) {
  TestSession other(database_);
  const ParseRequest parse{.statement_name = "s", .sql = "SELECT count(*) FROM counters"};
  const std::vector<Request> execute = {BindRequest{.statement_name = "s"}, ExecuteRequest{}};
  session_.execute_batch({parse});
  other.execute_batch({parse});

  other.run_statements("BEGIN; TRUNCATE counters");
  EXPECT_THAT(other.execute_batch(execute), has_responses("BindComplete", "0", "SELECT 1"));
  EXPECT_THAT(session_.execute_batch(execute), has_responses("BindComplete", "3", "SELECT 1"));

  other.run_statements("ROLLBACK; DEALLOCATE s");
  EXPECT_THAT(other.execute_batch(execute), has_responses("ERROR 26000"));
  EXPECT_THAT(session_.execute_batch(execute), has_responses("BindComplete", "3", "SELECT 1"));
}

TEST_F(BatchTest, BindChecksItsParameters) {
  session_.execute_batch({ParseRequest{.sql = "SELECT total FROM counters WHERE id = $1"}});
  EXPECT_THAT(session_.execute_batch({BindRequest{}}), has_responses("ERROR 08P01"));
  const std::vector<std::optional<std::string_view>> parameters = {"one"};
  const std::vector<ValueFormat> formats(2);
  EXPECT_THAT(
      session_.execute_batch({BindRequest{.parameters = parameters, .result_formats = formats}}),
      has_responses("ERROR 08P01"));
  EXPECT_THAT(session_.execute_batch({BindRequest{.parameters = parameters}}),
              has_responses("ERROR 22P02"));
}

TEST_F(BatchTest, ErrorPositionCountsCharacters) {
  EXPECT_THAT(session_.execute_query("SELECT 'ääää', nothing"), has_responses("ERROR 42703"));
  EXPECT_EQ(session_.last_error.position, 16);
}

TEST_F(BatchTest, UnavailableWriterRefusesStatementsAndRecovers) {
  writer_.is_unavailable = true;
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("ERROR 57P03"));
  EXPECT_THAT(session_.execute_query("TABLE counters"), has_responses("ERROR 57P03"));
  writer_.is_unavailable = false;
  EXPECT_THAT(session_.select_rows(kIncrement), has_responses("1"));
}

TEST_F(BatchTest, StatementTimeoutAppliesToEachStatement) {
  session_.run_statements("SET statement_timeout = '1s'");
  const auto execute = [&](std::string_view sql) {
    return loop_.run_on_fiber([&] { return session_.execute_query(sql).back(); });
  };
  EXPECT_EQ(execute("SELECT pg_sleep(0.7); SELECT pg_sleep(0.7)"), "SELECT 1");
  EXPECT_EQ(execute("DELETE FROM counters; SELECT pg_sleep(1.5)"), "ERROR 57014");
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM counters"), has_responses("3"));
}

TEST_F(BatchTest, InterruptAffectsOnlyARunningStatement) {
  const auto cancel = [&] {
    session_.get_session().interrupt(make_error(ErrorCode::kQueryCanceled, "canceled").value());
  };
  cancel();
  EXPECT_THAT(session_.select_rows(kIncrement), has_responses("1"));
  writer_.on_interrupt_check = cancel;
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("ERROR 57014"));
  writer_.on_interrupt_check = nullptr;
  EXPECT_THAT(session_.select_rows(kIncrement), has_responses("2"));
}

}  // namespace
}  // namespace quorate
