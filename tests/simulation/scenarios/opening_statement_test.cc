// The statement from which page conflicts count waits for a turn, and then replaces its snapshot.

#include "tests/simulation/scenarios/runner_scenario.h"

namespace quorate::simulation {
namespace {

class OpeningStatementTest : public RunnerScenario {
 protected:
  static constexpr std::uint64_t kFingerprint = 1;
  // The reservation of a retry lasts twice as long.
  static constexpr Duration kLoserDuration = 100ms;
  static constexpr TransactionOptions kOptions = {.is_read_committed = true,
                                                  .requires_current_data = true};

  static Result<void> increment_row(Transaction& transaction, TreeId tree) {
    return transaction.put(tree, "row", TRY(read_key(transaction, tree, "row")) + "+");
  }

  static Result<std::unique_ptr<Transaction>> begin_write(TransactionRunner& runner) {
    std::unique_ptr<Transaction> transaction = TRY(runner.begin(kOptions));
    TRY(transaction->begin_statement(StatementKind::kWrite));
    TRY(runner.begin_query(*transaction, kFingerprint, /*may_wait=*/true));
    return transaction;
  }

  TransactionRunner& add_runner() {
    return *runners_.emplace_back(get_cluster().find_writer(kWriterA)->engine.create_runner());
  }

  // Increments the hot row, and returns whether that has waited for a reservation.
  Result<bool> is_rival_delayed() {
    const Scheduler& scheduler = get_cluster().get_scheduler();
    const Time start_time = scheduler.get_time();
    TRY(add_runner().run_one_shot(
        {}, [&](Transaction& rival) { return increment_row(rival, hot_tree_); }));
    return scheduler.get_time() - start_time > kLoserDuration / 2;
  }

  Result<void> lose_transaction(TransactionRunner& runner) {
    std::unique_ptr<Transaction> transaction = TRY(begin_write(runner));
    TRY(increment_row(*transaction, hot_tree_));
    EXPECT_FALSE(TRY(is_rival_delayed()));
    sleep_fiber(kLoserDuration);
    EXPECT_FALSE(runner.commit(std::move(transaction)));
    return {};
  }

  // Reserves the hot row for a retry that increments both rows, and commits after kLoserDuration.
  Result<void> start_holder() {
    TransactionRunner& runner = add_runner();
    TRY(lose_transaction(runner));
    TRY(lose_transaction(runner));
    holder_ = TRY(begin_write(runner));
    TRY(increment_row(*holder_, hot_tree_));
    TRY(increment_row(*holder_, other_tree_));
    get_cluster().find_writer(kWriterA)->clients.spawn([&] {
      sleep_fiber(kLoserDuration);
      EXPECT_TRUE(runner.commit(std::move(holder_)));
    });
    return {};
  }

  // Like start_holder, but also leaves a loss whose retry has not started.
  Result<void> start_holder_and_add_loss() {
    TransactionRunner& runner = add_runner();
    std::unique_ptr<Transaction> loser = TRY(begin_write(runner));
    TRY(increment_row(*loser, hot_tree_));
    TRY(start_holder());
    EXPECT_FALSE(runner.commit(std::move(loser)));
    return {};
  }

  // The commit of holder_ uses its runner.
  void TearDown() override {
    run_for(2 * kLoserDuration);
    RunnerScenario::TearDown();
  }

  TreeId hot_tree_ = get_tree(0);
  TreeId other_tree_ = get_tree(1);
  std::vector<std::unique_ptr<TransactionRunner>> runners_;
  std::unique_ptr<Transaction> holder_;
};

TEST_F(OpeningStatementTest, RetryReservesOnAnyConnection) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(lose_transaction(add_runner()));
    TRY(lose_transaction(add_runner()));
    const std::unique_ptr<Transaction> retry = TRY(begin_write(runner));
    TRY(increment_row(*retry, hot_tree_));
    EXPECT_TRUE(TRY(is_rival_delayed()));
    return {};
  });
}

TEST_F(OpeningStatementTest, RetryReservesNothingBeforeItsFirstWrite) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(lose_transaction(runner));
    TRY(lose_transaction(runner));
    const std::unique_ptr<Transaction> retry = TRY(runner.begin(kOptions));
    for (const StatementKind kind : {StatementKind::kRead, StatementKind::kWrite}) {
      TRY(retry->begin_statement(kind));
      TRY(runner.begin_query(*retry, kFingerprint, /*may_wait=*/true));
      EXPECT_EQ(TRY(is_rival_delayed()), kind == StatementKind::kWrite);
    }
    return {};
  });
}

TEST_F(OpeningStatementTest, NoStatementWaitsForAFirstAttempt) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(start_holder());
    std::unique_ptr<Transaction> first_attempt = TRY(begin_write(runner));
    TRY(increment_row(*first_attempt, hot_tree_));
    while (holder_ != nullptr) {
      sleep_fiber(1ms);
    }
    EXPECT_FALSE(TRY(is_rival_delayed()));
    EXPECT_FALSE(runner.commit(std::move(first_attempt)));
    return {};
  });
}

TEST_F(OpeningStatementTest, RetryContinuesAtALaterSnapshot) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(start_holder_and_add_loss());
    std::unique_ptr<Transaction> retry = TRY(begin_write(runner));
    TRY(increment_row(*retry, hot_tree_));
    EXPECT_EQ(TRY(read_key(*retry, hot_tree_, "row")), "absent++++");
    TRY(runner.commit(std::move(retry)));
    return lose_transaction(runner);
  });
}

TEST_F(OpeningStatementTest, SnapshotStaysIfAnEarlierLookupHasChanged) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(start_holder_and_add_loss());
    const std::unique_ptr<Transaction> retry = TRY(begin_write(runner));
    EXPECT_EQ(TRY(read_key(*retry, other_tree_, "row")), "absent");
    EXPECT_EQ(TRY(read_key(*retry, hot_tree_, "row")), "absent++");
    return {};
  });
}

TEST_F(OpeningStatementTest, SnapshotStaysAfterAResponse) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(start_holder_and_add_loss());
    std::unique_ptr<Transaction> retry = TRY(begin_write(runner));
    runner.fix_snapshot();
    TRY(increment_row(*retry, hot_tree_));
    EXPECT_FALSE(runner.commit(std::move(retry)));
    return {};
  });
}

}  // namespace
}  // namespace quorate::simulation
