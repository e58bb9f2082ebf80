// The prompt retry of a long loser reserves its pages, and no other transaction does.

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

class RetryReservationTest : public SessionFixture {
 protected:
  static constexpr Duration kLoserDuration = 1200ms;
  static constexpr std::string_view kUpdate = "UPDATE hubs SET total = total + 1";

  RetryReservationTest() {
    session_.run_statements(
        "CREATE TABLE hubs (id int PRIMARY KEY, total int); INSERT INTO hubs VALUES (1, 0);"
        "CREATE TABLE notes (id int)");
  }

  simulation::Scheduler& get_scheduler() {
    return writer_.get_volume().get_cluster().get_scheduler();
  }

  // Runs first_sql, which begins a block, and makes it lose on the row of hubs.
  void lose_transaction(std::string_view first_sql) {
    session_.run_statements(first_sql);
    get_scheduler().run_for(kLoserDuration);
    peer_.run_statements(kUpdate);
    ASSERT_EQ(session_.execute_query("SELECT 1; COMMIT").back(), "ERROR 40001");
    session_.run_statements("ROLLBACK");
  }

  // Runs sql, and returns whether it has waited for the expiry of a reservation.
  bool is_delayed(TestSession& session, std::string_view sql) {
    const auto start_time = get_scheduler().get_time();
    session.run_statements(sql);
    return get_scheduler().get_time() - start_time > kLoserDuration;
  }
};

// quorate.on_conflict, the isolation level, the first statement, and the locking clause.
using RetryCase = std::tuple<std::string, std::string, std::string, std::string>;

class PromptRetryTest : public RetryReservationTest,
                        public testing::WithParamInterface<RetryCase> {};

TEST_P(PromptRetryTest, DelaysRivalsButNotItself) {
  const auto& [on_conflict, isolation, first_statement, locking_clause] = GetParam();
  session_.run_statements("SET quorate.on_conflict = " + on_conflict);
  const std::string sql = fmt::format("BEGIN ISOLATION LEVEL {}; {}; SELECT total FROM hubs {}; {}",
                                      isolation, first_statement, locking_clause, kUpdate);
  lose_transaction(sql);
  EXPECT_FALSE(is_delayed(session_, sql));
  EXPECT_TRUE(is_delayed(peer_, kUpdate));
}

INSTANTIATE_TEST_SUITE_P(Transactions, PromptRetryTest,
                         testing::Combine(testing::Values("error", "replay"),
                                          testing::Values("READ COMMITTED", "REPEATABLE READ",
                                                          "SERIALIZABLE"),
                                          testing::Values("INSERT INTO notes VALUES (1)",
                                                          "SELECT pg_advisory_xact_lock(1)"),
                                          testing::Values("", "FOR UPDATE", "FOR UPDATE NOWAIT")));

TEST_F(RetryReservationTest, AnotherTransactionOfTheLoserDelaysNobody) {
  for (const char* sql : {"BEGIN; TABLE hubs; INSERT INTO notes VALUES (1)",
                          "BEGIN READ ONLY; TABLE hubs", "BEGIN; SAVEPOINT first"}) {
    lose_transaction(fmt::format("BEGIN; TABLE hubs; {}", kUpdate));
    session_.run_statements(sql);
    EXPECT_FALSE(is_delayed(peer_, kUpdate)) << sql;
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(RetryReservationTest, SerializableReadsDoNotWait) {
  const std::string sql = fmt::format("BEGIN; {}", kUpdate);
  TestSession neighbor(database_);
  lose_transaction(sql);
  session_.run_statements(sql);
  for (TestSession* reader : {&neighbor, &peer_}) {
    EXPECT_FALSE(is_delayed(*reader, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE hubs; COMMIT"));
  }
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(RetryReservationTest, ValidationsDoNotWaitForALaterRetry) {
  session_.run_statements("CREATE TABLE docks (hub_id int REFERENCES hubs)");
  const std::string sql = fmt::format("BEGIN; {}", kUpdate);
  lose_transaction(sql);
  lose_transaction(sql);
  session_.run_statements(sql);
  EXPECT_FALSE(is_delayed(peer_, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE hubs; COMMIT"));
  EXPECT_FALSE(is_delayed(peer_, "INSERT INTO docks VALUES (1)"));
  EXPECT_TRUE(is_delayed(peer_, kUpdate));
}

TEST_F(RetryReservationTest, SameStatementsOnOtherRowsDelayNobody) {
  session_.run_statements("INSERT INTO hubs VALUES (2, 0)");
  writer_.split_leaves();
  lose_transaction(fmt::format("BEGIN; {} WHERE id = 1", kUpdate));
  session_.run_statements(fmt::format("BEGIN; {} WHERE id = 2", kUpdate));
  EXPECT_FALSE(is_delayed(peer_, fmt::format("{} WHERE id = 1", kUpdate)));
}

TEST_F(RetryReservationTest, RetryThatBeginsWithAnotherRowEachTimeGetsItsReservation) {
  session_.run_statements("INSERT INTO hubs SELECT generate_series(2, 4), 0");
  writer_.split_leaves();
  const auto format_transaction = [](int first_id) {
    return fmt::format("BEGIN; {0} WHERE id = {1}; {0} WHERE id = 1", kUpdate, first_id);
  };
  lose_transaction(format_transaction(2));
  lose_transaction(format_transaction(3));
  session_.run_statements(format_transaction(4));
  EXPECT_TRUE(is_delayed(peer_, fmt::format("{} WHERE id = 1", kUpdate)));
}

TEST_F(RetryReservationTest, AutocommitStatementsBeforeTheRetryKeepItsReservation) {
  const std::string sql = fmt::format("BEGIN; {}", kUpdate);
  lose_transaction(sql);
  session_.run_statements("INSERT INTO notes VALUES (1)");
  session_.run_statements("SELECT pg_advisory_lock(1)");
  session_.run_statements(sql);
  EXPECT_TRUE(is_delayed(peer_, kUpdate));
}

TEST_F(RetryReservationTest, LargeLoserReservesNoLeafAfterItsRange) {
  session_.run_statements("INSERT INTO hubs SELECT generate_series(2, 40), 0");
  writer_.split_leaves();
  const std::string sql = fmt::format("BEGIN; {} WHERE id <= 20", kUpdate);
  lose_transaction(sql);
  session_.run_statements(sql);
  EXPECT_FALSE(is_delayed(peer_, fmt::format("{} WHERE id = 30", kUpdate)));
  EXPECT_TRUE(is_delayed(peer_, fmt::format("{} WHERE id = 20", kUpdate)));
}

TEST_F(RetryReservationTest, FormerTransactionIdIsNotReserved) {
  const std::string sql = fmt::format("BEGIN; SELECT pg_current_xact_id(); {}", kUpdate);
  TestSession neighbor(database_);
  lose_transaction(sql);
  session_.run_statements(sql);
  const auto start_time = get_scheduler().get_time();
  // Records the abort on the page of the former id.
  loop_.advance(1ms);
  neighbor.run_statements("SELECT pg_current_xact_id(); INSERT INTO notes VALUES (1)");
  EXPECT_LT(get_scheduler().get_time() - start_time, kLoserDuration);
}

TEST_F(RetryReservationTest, CorrectedClockStepDoesNotWeakenTheReservation) {
  simulation::SimulatedCluster& cluster = writer_.get_volume().get_cluster();
  auto& writer_loop = cluster.find_writer(simulation::get_writer_id(0))->loop;
  writer_loop.step_wall_clock(std::chrono::hours(1));
  session_.run_statements("TABLE hubs");
  writer_loop.step_wall_clock(-std::chrono::hours(1));
  const std::string sql = fmt::format("BEGIN; {}", kUpdate);
  lose_transaction(sql);
  session_.run_statements(sql);
  EXPECT_TRUE(is_delayed(peer_, kUpdate));
}

TEST_F(RetryReservationTest, OneShotAfterALoserWhoseLeafWasSplitGetsItsTurn) {
  session_.run_statements("INSERT INTO hubs SELECT generate_series(2, 1000), 0");
  lose_transaction(fmt::format("BEGIN; {}", kUpdate));
  peer_.run_statements("INSERT INTO hubs SELECT generate_series(1001, 2000), 0");
  run_before_commit([&] { peer_.run_statements(kUpdate); });
  EXPECT_THAT(session_.execute_query(fmt::format("{} WHERE id = 1", kUpdate)),
              has_responses("UPDATE 1"));
}

}  // namespace
}  // namespace quorate
