#include "tests/sql/session/simulated_session_fixture.h"

namespace quorate {
namespace {

// Only the last execution of a statement that waits for a row may have an effect.
class RepeatedStatementTest : public SimulatedSessionFixture {
 protected:
  RepeatedStatementTest() {
    holder_.run_statements({"CREATE TABLE counters (total bigint); INSERT INTO counters VALUES (0)",
                            "CREATE SEQUENCE numbers; CREATE SEQUENCE other_numbers START 500"});
    for (Client* client : {&holder_, &waiter_}) {
      client->run_statements({"SET quorate.on_conflict = wait"});
    }
    waiter_.run_statements({"BEGIN"});
  }

  // Returns the first response to sql, which waits for an increment of the counter.
  std::string execute_after_wait(const std::string& sql) {
    holder_.run_statements({"BEGIN", "UPDATE counters SET total = total + 1"});
    EXPECT_TRUE(waiter_.start_blocked_query(sql));
    holder_.run_statements({"COMMIT"});
    return waiter_.wait_for_responses().front();
  }

  bool is_lock_available() {
    return holder_.execute_query("SELECT pg_try_advisory_xact_lock(7)").front() == "t";
  }

  Client& holder_ = connect_client(0);
  Client& waiter_ = connect_client(1);
};

TEST_F(RepeatedStatementTest, ReadsTheSequenceValuesOfItsStart) {
  waiter_.run_statements({"SELECT nextval('numbers')"});
  EXPECT_EQ(execute_after_wait("UPDATE counters SET total = lastval() * 10 + currval('numbers') "
                               "RETURNING total, nextval('numbers') > 1, "
                               "nextval('other_numbers') >= 500"),
            "11|t|t");
}

TEST_F(RepeatedStatementTest, ForgetsTheSequenceValuesOfAnUndoneExecution) {
  EXPECT_EQ(execute_after_wait("UPDATE counters SET total = nextval('numbers') WHERE total = 0"),
            "UPDATE 0");
  EXPECT_THAT(waiter_.execute_query("SELECT currval('numbers')"), has_responses("ERROR 55000"));
}

TEST_F(RepeatedStatementTest, UndoesOneAcquisitionOfASessionLock) {
  waiter_.run_statements({"SELECT pg_advisory_lock(7), pg_advisory_lock(7)"});
  for (const bool is_last : {false, true}) {
    EXPECT_EQ(execute_after_wait("UPDATE counters SET total = 0 RETURNING pg_advisory_unlock(7)"),
              "t");
    EXPECT_EQ(is_lock_available(), is_last);
    waiter_.run_statements({"COMMIT", "BEGIN"});
  }
}

TEST_F(RepeatedStatementTest, AcquiresASessionLockOnce) {
  EXPECT_EQ(execute_after_wait("UPDATE counters SET total = 0 RETURNING pg_try_advisory_lock(7)"),
            "t");
  EXPECT_FALSE(is_lock_available());
  waiter_.run_statements({"SELECT pg_advisory_unlock(7)"});
  EXPECT_TRUE(is_lock_available());
}

TEST_F(RepeatedStatementTest, OneShotKeepsAnUnlockedRequestAcrossASubtransaction) {
  waiter_.run_statements({"COMMIT", "SELECT pg_advisory_lock(7)"});
  EXPECT_EQ(execute_after_wait(R"(DO $$ BEGIN
                ASSERT pg_advisory_unlock(7);
                BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END;
                UPDATE counters SET total = 0;
              END $$)"),
            "DO");
  EXPECT_TRUE(is_lock_available());
}

class NestedQueryAfterLockTest
    : public RepeatedStatementTest,
      public testing::WithParamInterface<std::pair<std::string, std::string>> {
 protected:
  NestedQueryAfterLockTest() {
    const auto& [held_lock, awaited_lock] = GetParam();
    waiter_.run_statements({"COMMIT"});
    inserter_.run_statements(
        {"CREATE TABLE invoices (id int PRIMARY KEY); INSERT INTO invoices VALUES (0), (1)",
         "CREATE TABLE lines (id int)",
         fmt::format(R"(CREATE FUNCTION count_lines(invoice_id bigint) RETURNS bigint
                        LANGUAGE plpgsql AS $$ BEGIN
                          PERFORM {};
                          RETURN (SELECT count(*) FROM lines);
                        END $$)",
                     awaited_lock),
         "SET quorate.on_conflict = wait", "BEGIN", "SELECT " + held_lock,
         "INSERT INTO lines VALUES (1)"});
    waiter_.run_statements({"BEGIN"});
  }

  Client& inserter_ = connect_client(0);
};

TEST_P(NestedQueryAfterLockTest, SeesTheCommitOfThePreviousHolder) {
  ASSERT_TRUE(waiter_.start_blocked_query("SELECT count_lines(1) FROM counters"));
  inserter_.run_statements({"COMMIT"});
  EXPECT_EQ(waiter_.wait_for_responses().front(), "1");
}

TEST_P(NestedQueryAfterLockTest, SeesItIfOnlyTheSecondExecutionNeedsTheLock) {
  holder_.run_statements({"BEGIN", "UPDATE counters SET total = 1"});
  ASSERT_TRUE(waiter_.start_blocked_query(
      "UPDATE counters SET total = count_lines(total) RETURNING total"));
  holder_.run_statements({"COMMIT", "SELECT pg_sleep(0.2)"});
  inserter_.run_statements({"COMMIT"});
  EXPECT_EQ(waiter_.wait_for_responses().front(), "1");
}

INSTANTIATE_TEST_SUITE_P(
    Locks, NestedQueryAfterLockTest,
    testing::Values(std::pair("pg_advisory_xact_lock(1)", "pg_advisory_xact_lock(invoice_id)"),
                    std::pair("pg_advisory_xact_lock(1)", "pg_advisory_lock(invoice_id)"),
                    std::pair("FROM invoices WHERE id = 1 FOR SHARE",
                              "FROM invoices WHERE id = invoice_id FOR UPDATE")),
    [](const auto& info) { return std::to_string(info.index); });

}  // namespace
}  // namespace quorate
