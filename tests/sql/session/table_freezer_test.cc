// Runs migrations of a table that is too large to lock, beside writes that do not pause.

#include <array>

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

constexpr std::string_view kCopyAndTruncate = "INSERT INTO archive TABLE inbox; TRUNCATE inbox";

constexpr auto kMigrations = std::to_array<std::string_view>({
    kCopyAndTruncate,
    "CREATE TABLE spare AS TABLE inbox; DROP TABLE inbox; ALTER TABLE spare RENAME TO inbox",
    "UPDATE inbox SET amount = amount WHERE id = 1; ALTER TABLE inbox ADD total int;"
    "UPDATE inbox SET total = amount; ALTER TABLE inbox DROP amount;"
    "ALTER TABLE inbox RENAME total TO amount",
    "ALTER TABLE inbox ALTER amount TYPE int USING amount + 0",
});

class TableFreezerTest : public SessionFixture {
 protected:
  TableFreezerTest() { create_tables(); }

  void create_tables() {
    session_.run_statements(
        "DROP TABLE IF EXISTS inbox, archive; CREATE TABLE archive (id int, amount int);"
        "CREATE TABLE inbox (id int PRIMARY KEY, amount int);"
        "INSERT INTO inbox SELECT i, 0 FROM generate_series(1, 1500) i");
    acknowledged_count_ = 0;
  }

  // Starts an insert of amount 1, unless the last one is still waiting.
  void start_write() {
    if (std::exchange(is_writing_, true)) return;
    fibers_.spawn([this] {
      peer_.run_statements(fmt::format("INSERT INTO inbox VALUES ({}, 1)", ++last_id_));
      ++acknowledged_count_;
      is_writing_ = false;
    });
    loop_.run_until_idle();
  }

  bool wait_for_write(Duration timeout) {
    return loop_.run_until([&] { return !is_writing_; }, timeout);
  }

  void lose_migration() {
    migrator_->run_statements(fmt::format("BEGIN; {}", kCopyAndTruncate));
    start_write();
    ASSERT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
  }

  void block_write_by_retry() {
    lose_migration();
    migrator_->run_statements(fmt::format("BEGIN; {}", kCopyAndTruncate));
    start_write();
    ASSERT_FALSE(wait_for_write(100ms));
  }

  void expect_acknowledged_rows() {
    ASSERT_TRUE(wait_for_write(100ms));
    EXPECT_THAT(
        session_.select_rows(
            "SELECT count(*), sum(amount) FROM (TABLE inbox UNION ALL TABLE archive) t"),
        has_responses(fmt::format("{}|{}", 1500 + acknowledged_count_, acknowledged_count_)));
  }

  std::unique_ptr<TestSession> migrator_ =
      TestSession::connect(database_, {.user_name = "quorate", .max_locked_leaf_count = 1}).value();
  int last_id_ = 10'000;
  int acknowledged_count_ = 0;
  bool is_writing_ = false;
  FiberGroup fibers_{loop_, ManualEventLoop::kFiberStackBytes};
};

TEST_F(TableFreezerTest, PromptCommitOfATruncateKeepsTheWaitingWrite) {
  migrator_->run_statements("BEGIN; TRUNCATE inbox");
  start_write();
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("COMMIT"));
  ASSERT_TRUE(wait_for_write(10ms));
  EXPECT_THAT(session_.select_rows("TABLE inbox"), has_responses("10001|1"));
}

TEST_F(TableFreezerTest, RetryOfASlowTruncateCommits) {
  for (const std::string_view response : {"ERROR 40001", "COMMIT"}) {
    migrator_->run_statements("BEGIN; TRUNCATE inbox");
    start_write();
    loop_.advance(5000ms);
    EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses(response));
  }
  ASSERT_TRUE(wait_for_write(100ms));
  EXPECT_THAT(session_.select_rows("TABLE inbox"), has_responses("10002|1"));
}

TEST_F(TableFreezerTest, RolledBackTruncateDoesNotCoverACopy) {
  migrator_->run_statements("BEGIN; TABLE archive");
  start_write();
  migrator_->run_statements("SAVEPOINT undone; TRUNCATE inbox; ROLLBACK TO undone");
  migrator_->run_statements(kCopyAndTruncate);
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(TableFreezerTest, WriteAfterARolledBackTruncateCommits) {
  migrator_->run_statements("BEGIN; SAVEPOINT undone; TRUNCATE inbox; ROLLBACK TO undone");
  EXPECT_THAT(migrator_->execute_query("INSERT INTO inbox VALUES (0, 0); COMMIT"),
              has_responses("INSERT 0 1", "COMMIT"));
}

TEST_F(TableFreezerTest, FirstRetryCommitsUnderContinuousWrites) {
  for (const std::string_view isolation : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    for (const std::string_view migration : kMigrations) {
      SCOPED_TRACE(fmt::format("{}: {}", isolation, migration));
      create_tables();
      writer_.before_commit = [this] { start_write(); };
      for (const std::string_view response : {"ERROR 40001", "COMMIT"}) {
        migrator_->run_statements(
            fmt::format("BEGIN ISOLATION LEVEL {}; {}", isolation, migration));
        start_write();
        ASSERT_THAT(migrator_->execute_query("COMMIT"), has_responses(response));
      }
      writer_.before_commit = nullptr;
      expect_acknowledged_rows();
    }
  }
}

TEST_F(TableFreezerTest, RetryCommitsAfterReadCommittedHasLostBeforeTheDrop) {
  for (const std::string_view response : {"ERROR 40001", "COMMIT"}) {
    migrator_->run_statements(
        "BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE spare (id int, amount int);"
        "INSERT INTO spare TABLE inbox");
    start_write();
    // Exceeds TransactionLimits::confirmation_interval.
    writer_.get_volume().get_cluster().get_scheduler().run_for(600ms);
    EXPECT_EQ(
        migrator_->execute_query("DROP TABLE inbox; ALTER TABLE spare RENAME TO inbox; COMMIT")
            .back(),
        response);
    migrator_->execute_query("ROLLBACK");
  }
  expect_acknowledged_rows();
}

TEST_F(TableFreezerTest, OneShotMigrationCommitsUnderContinuousWrites) {
  migrator_->run_statements("SET quorate.max_retries = 1");
  for (const std::string_view migration : kMigrations) {
    SCOPED_TRACE(migration);
    create_tables();
    writer_.before_commit = [this] { start_write(); };
    ASSERT_THAT(migrator_->execute_query(migration).back(),
                testing::Not(testing::StartsWith("ERROR")));
    writer_.before_commit = nullptr;
    expect_acknowledged_rows();
  }
}

TEST_F(TableFreezerTest, WriteVetoesAnIdleRetryAfterTheTimeout) {
  block_write_by_retry();
  ASSERT_TRUE(wait_for_write(1000ms));
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
  expect_acknowledged_rows();
}

TEST_F(TableFreezerTest, CancelledWritesShareOneTimeout) {
  lose_migration();
  migrator_->run_statements(fmt::format("BEGIN; {}", kCopyAndTruncate));
  peer_.run_statements("SET statement_timeout = 300");
  for (const std::string_view response : {"ERROR 57014", "DELETE 1"}) {
    EXPECT_THAT(
        loop_.run_on_fiber([&] { return peer_.execute_query("DELETE FROM inbox WHERE id = 1"); }),
        has_responses(response));
  }
}

TEST_F(TableFreezerTest, RollbackEndsTheWait) {
  block_write_by_retry();
  migrator_->run_statements("ROLLBACK");
  expect_acknowledged_rows();
}

TEST_F(TableFreezerTest, FailedStatementEndsTheWait) {
  block_write_by_retry();
  migrator_->execute_query("SELECT 1 / 0");
  expect_acknowledged_rows();
}

TEST_F(TableFreezerTest, DisconnectionEndsTheWait) {
  block_write_by_retry();
  migrator_.reset();
  expect_acknowledged_rows();
}

TEST_F(TableFreezerTest, EndOfTheEpochEndsTheWait) {
  block_write_by_retry();
  writer_.end_epoch();
  expect_acknowledged_rows();
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(TableFreezerTest, OtherTransactionOfALoserNeitherDelaysAWriteNorFails) {
  lose_migration();
  migrator_->run_statements("BEGIN; DROP TABLE archive");
  start_write();
  EXPECT_FALSE(is_writing_);
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(TableFreezerTest, LateRetryCommitsAndOtherStatementsDelayNoWrite) {
  lose_migration();
  loop_.advance(1000ms);
  migrator_->run_statements("BEGIN; TABLE archive");
  start_write();
  ASSERT_TRUE(wait_for_write(100ms));
  migrator_->run_statements("COMMIT");
  migrator_->run_statements(fmt::format("BEGIN; {}", kCopyAndTruncate));
  start_write();
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("COMMIT"));
  expect_acknowledged_rows();
}

TEST_F(TableFreezerTest, CommonFirstQueryDelaysNoWriteAndLateRetryCommits) {
  for (const std::string_view isolation : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    for (const std::string_view query :
         {"SELECT set_config('app.tenant', 'north', true)", "SELECT pg_advisory_xact_lock(1)"}) {
      SCOPED_TRACE(fmt::format("{}: {}", isolation, query));
      create_tables();
      const auto begin_block = [&] {
        migrator_->run_statements(fmt::format("BEGIN ISOLATION LEVEL {}", isolation));
        migrator_->run_statements(query);
        start_write();
        ASSERT_FALSE(is_writing_);
      };
      for (const std::string_view response : {"ERROR 40001", "COMMIT"}) {
        begin_block();
        migrator_->run_statements("TABLE archive");
        start_write();
        ASSERT_FALSE(is_writing_);
        migrator_->run_statements("COMMIT");

        begin_block();
        migrator_->run_statements(kCopyAndTruncate);
        start_write();
        ASSERT_THAT(migrator_->execute_query("COMMIT"), has_responses(response));
        loop_.advance(1000ms);
      }
      expect_acknowledged_rows();
    }
  }
}

TEST_F(TableFreezerTest, LateRetryCommitsAfterACommitHasOutlastedItsOrderingFreeze) {
  session_.run_statements("CREATE PUBLICATION warehouse FOR ALL TABLES");
  bool is_delaying = false;
  const auto delay_commit = [&] {
    // The write calls this too.
    if (std::exchange(is_delaying, true)) return;
    start_write();
    wait_for_write(1500ms);
    is_delaying = false;
  };
  for (const std::string_view response : {"ERROR 40001", "COMMIT"}) {
    migrator_->run_statements(
        "BEGIN; ALTER TABLE inbox ADD depot int; INSERT INTO archive VALUES (0, 0)");
    loop_.advance(2000ms);
    writer_.before_commit = delay_commit;
    EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses(response));
    writer_.before_commit = nullptr;
    ASSERT_TRUE(wait_for_write(100ms));
    loop_.advance(1000ms);
  }
  EXPECT_THAT(session_.select_rows("SELECT sum(amount), count(depot) FROM inbox"),
              has_responses(fmt::format("{}|0", acknowledged_count_)));
}

TEST_F(TableFreezerTest, RetryAfterFiveMinutesDelaysNoWrite) {
  lose_migration();
  loop_.advance(std::chrono::minutes(5));
  lose_migration();
}

}  // namespace
}  // namespace quorate
