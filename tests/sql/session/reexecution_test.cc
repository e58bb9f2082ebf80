// A re-execution or replay gives the guarantees of a first execution.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class ReexecutionTest : public LaggingSessionFixture {
 protected:
  ReexecutionTest() {
    session_.run_statements(R"(
        SET quorate.on_conflict = replay;
        CREATE TABLE accounts (id int PRIMARY KEY, total int); INSERT INTO accounts VALUES (1, 0);
        CREATE TABLE ledger (id int GENERATED ALWAYS AS IDENTITY (CACHE 1), author text))");
  }

  static std::string make_charge(std::string_view author) {
    return fmt::format("SELECT FROM accounts FOR UPDATE; INSERT INTO ledger (author) VALUES ('{}')",
                       author);
  }

  Transcript read_ledger() { return strong_reader_.select_rows("TABLE ledger ORDER BY id"); }
};

TEST_F(ReexecutionTest, OneShotLoserTakesAnOrderedValueAfterThatOfTheWinner) {
  // The first commit reserves the value.
  run_before_commit([&] { peer_.run_statements(make_charge("winner")); }, /*skipped_count=*/1);
  session_.run_statements(make_charge("loser"));
  EXPECT_THAT(read_ledger(), has_responses("2|winner", "3|loser"));
}

TEST_F(ReexecutionTest, ReplayTakesAnOrderedValueAfterThatOfTheWinner) {
  session_.run_statements("BEGIN; " + make_charge("loser"));
  peer_.run_statements(make_charge("winner"));
  session_.run_statements("COMMIT");
  EXPECT_THAT(read_ledger(), has_responses("2|winner", "3|loser"));
}

TEST_F(ReexecutionTest, ReplayReplacesOrderedValuesAroundThatOfTheWinner) {
  session_.run_statements("BEGIN; " + make_charge("loser"));
  peer_.run_statements(make_charge("winner"));
  session_.run_statements(make_charge("loser") + "; COMMIT");
  EXPECT_THAT(read_ledger(), has_responses("2|winner", "4|loser", "5|loser"));
}

TEST_F(ReexecutionTest, ReplayFailsIfTheClientHasReceivedAnOutdatedOrderedValue) {
  session_.run_statements("BEGIN; " + make_charge("loser") + " RETURNING id");
  peer_.run_statements(make_charge("winner"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(ReexecutionTest, ReplayRepeatsOrderedValuesThatAreStillTheNewest) {
  session_.run_statements("BEGIN; UPDATE accounts SET total = total + 1");
  session_.run_statements("INSERT INTO ledger (author) VALUES ('a'), ('b') RETURNING id");
  peer_.run_statements("UPDATE accounts SET total = 7");
  session_.run_statements("COMMIT");
  EXPECT_THAT(read_ledger(), has_responses("1|a", "2|b"));
}

TEST_F(ReexecutionTest, ReplayWaitsForRemoteApply) {
  session_.run_statements("SET synchronous_commit = remote_apply");
  session_.run_statements("BEGIN; UPDATE accounts SET total = total + 1");
  peer_.run_statements("UPDATE accounts SET total = 10");
  session_.run_statements("COMMIT");
  EXPECT_THAT(peer_.select_rows("SELECT total FROM accounts"), has_responses("11"));
}

TEST_F(ReexecutionTest, ReplayThatAcquiresALockSeesTheCommitsOfItsPreviousHolder) {
  constexpr std::string_view kBookOnce = R"(
      SELECT pg_advisory_xact_lock(total) FROM accounts;
      INSERT INTO bookings SELECT {} WHERE (SELECT count(*) FROM bookings) = 2)";
  session_.run_statements(
      "CREATE TABLE bookings (id int PRIMARY KEY); INSERT INTO bookings VALUES (10), (20)");
  writer_.split_leaves();
  session_.run_statements("SET quorate.read_consistency = strong");
  session_.run_statements("BEGIN; " + fmt::format(kBookOnce, 11));
  session_.run_statements("UPDATE accounts SET total = total + 1");
  peer_.run_statements("UPDATE accounts SET total = 7");
  // The second commit is the replay's request for lock 7.
  run_before_commit([&] { peer_.run_statements(fmt::format(kBookOnce, 21)); }, /*skipped_count=*/1);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(ReexecutionTest, OneShotGetsANewIdAfterItsEpochHasEnded) {
  bool has_ended_epoch = false;
  session_.on_command_complete = [&](const Transcript&) {
    if (!std::exchange(has_ended_epoch, true)) writer_.end_epoch();
  };
  const Transcript responses =
      session_.execute_query("UPDATE accounts SET total = 1 RETURNING pg_current_xact_id()");
  ASSERT_EQ(responses.back(), "UPDATE 1");
  EXPECT_THAT(peer_.select_rows(fmt::format("SELECT pg_xact_status('{}')", responses.front())),
              has_responses("committed"));
}

TEST_F(ReexecutionTest, StatementThatAFailedCommitPreparedCanBeUsedOrPreparedAgain) {
  const ParseRequest parse{.statement_name = "reset", .sql = "UPDATE accounts SET total = 1"};
  const BindRequest bind{.statement_name = "reset"};
  writer_.fails_next_commit = true;
  EXPECT_THAT(session_.execute_batch({parse, bind, ExecuteRequest{}}),
              has_responses("ERROR 40001"));
  EXPECT_EQ(session_.execute_batch({bind, ExecuteRequest{}}).back(), "UPDATE 1");
  EXPECT_EQ(session_.execute_batch({parse, bind, ExecuteRequest{}}).back(), "UPDATE 1");
  session_.run_statements("DEALLOCATE reset");
  EXPECT_THAT(session_.execute_batch({bind}), has_responses("ERROR 26000"));
}

TEST_F(ReexecutionTest, FailedCommitDoesNotRestoreAReplacedStatement) {
  for (const char* name : {"", "reset"}) {
    const BindRequest bind{.statement_name = name};
    session_.execute_batch({ParseRequest{.statement_name = name, .sql = "DELETE FROM accounts"}});
    writer_.fails_next_commit = true;
    EXPECT_THAT(session_.execute_batch(
                    {CloseRequest{RequestTarget::kStatement, name},
                     ParseRequest{.statement_name = name, .sql = "UPDATE accounts SET total = 1"},
                     bind, ExecuteRequest{}}),
                has_responses("ERROR 40001"));
    EXPECT_THAT(session_.execute_batch({bind, ExecuteRequest{}}), has_responses("ERROR 26000"))
        << name;
  }
}

TEST_F(ReexecutionTest, FirstStatementOfARefusedTransactionIsPrepared) {
  const BindRequest bind{.statement_name = "reset"};
  writer_.is_unavailable = true;
  EXPECT_THAT(session_.execute_batch(
                  {ParseRequest{.statement_name = "reset", .sql = "UPDATE accounts SET total = 1"},
                   bind, ExecuteRequest{}}),
              has_responses("ERROR 57P03"));
  writer_.is_unavailable = false;
  EXPECT_EQ(session_.execute_batch({bind, ExecuteRequest{}}).back(), "UPDATE 1");
}

}  // namespace
}  // namespace quorate
