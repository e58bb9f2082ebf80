// A retry reserves only what it needs, and keeps it while its commit waits for another page.

#include "tests/simulation/scenarios/runner_scenario.h"

namespace quorate::simulation {
namespace {

class BlockedRetryTest : public RunnerScenario {
 protected:
  static Body make_increment(TreeId tree) {
    return [tree](Transaction& transaction) -> Result<void> {
      return transaction.put(tree, "key", TRY(read_key(transaction, tree, "key")) + "+");
    };
  }

  // Loses twice on tree, and returns the third attempt, which has reserved it.
  Result<std::unique_ptr<Transaction>> begin_retry(TransactionRunner& runner, TreeId tree) {
    return begin_retry(runner, tree, make_increment(tree));
  }
  Result<std::unique_ptr<Transaction>> begin_retry(TransactionRunner& runner, TreeId tree,
                                                   const Body& body) {
    for (int loss_count = 0;; ++loss_count) {
      std::unique_ptr<Transaction> transaction =
          TRY(runner.begin({.requires_current_data = true, .is_strong = true}));
      TRY(body(*transaction));
      if (loss_count == 2) return transaction;
      sleep_fiber(100ms);
      TRY(create_runner()->run_one_shot({}, make_increment(tree)));
      EXPECT_FALSE(runner.commit(std::move(transaction)));
    }
  }

  std::unique_ptr<TransactionRunner> create_runner() {
    return get_cluster().find_writer(kWriterA)->engine.create_runner();
  }
};

TEST_F(BlockedRetryTest, YoungerWriteDoesNotPassIt) {
  const TreeId table = get_tree(0);
  const TreeId index = get_tree(1);
  run_script([&](TransactionRunner& runner) -> Result<void> {
    const std::unique_ptr<TransactionRunner> other_runner = create_runner();
    const std::unique_ptr<Transaction> index_holder = TRY(begin_retry(*other_runner, index));
    std::unique_ptr<Transaction> retry = TRY(begin_retry(runner, table));
    TRY(retry->write_derived(index, "entry", ""));
    start(kWriterA, plan_one_shot(make_increment(table)));
    sleep_fiber(5ms);
    return runner.commit(std::move(retry));
  });
}

TEST_F(BlockedRetryTest, RetriesShareALeafThatTheyOnlyValidate) {
  const TreeId lookup_table = get_tree(0);
  const auto make_body = [=](TreeId table) {
    return [=](Transaction& transaction) -> Result<void> {
      TRY(read_key(transaction, lookup_table, "key", ReadMode::kValidated));
      return make_increment(table)(transaction);
    };
  };
  run_script([&](TransactionRunner& runner) -> Result<void> {
    const std::unique_ptr<TransactionRunner> other_runner = create_runner();
    // Each loses once more after its turn has ended, so that its next transaction is a retry.
    for (TransactionRunner* const loser : {&runner, other_runner.get()}) {
      std::unique_ptr<Transaction> attempt =
          TRY(begin_retry(*loser, lookup_table, make_body(get_tree(1))));
      loser->release_turn();
      sleep_fiber(100ms);
      TRY(create_runner()->run_one_shot({}, make_increment(lookup_table)));
      EXPECT_FALSE(loser->commit(std::move(attempt)));
    }
    std::unique_ptr<Transaction> first = TRY(runner.begin({.requires_current_data = true}));
    std::unique_ptr<Transaction> second = TRY(other_runner->begin({.requires_current_data = true}));
    TRY(make_body(get_tree(1))(*first));
    TRY(make_body(get_tree(2))(*second));
    TRY(other_runner->commit(std::move(second)));
    start(kWriterA, plan_one_shot(make_increment(lookup_table)));
    start(kWriterB, plan_one_shot(make_increment(lookup_table)));
    sleep_fiber(50ms);
    return runner.commit(std::move(first));
  });
}

TEST_F(BlockedRetryTest, RetryWithOneRowInManyTablesReservesOnlyItsLostLeaf) {
  const auto write_all_tables = [](Transaction& transaction) -> Result<void> {
    for (std::uint64_t index = 0; index < 20; ++index) {
      TRY(make_increment(get_tree(index))(transaction));
    }
    return {};
  };
  run_script([&](TransactionRunner& runner) -> Result<void> {
    const std::unique_ptr<Transaction> retry =
        TRY(begin_retry(runner, get_tree(0), write_all_tables));
    const TransactionRecord& rival = start(kWriterA, plan_one_shot(make_increment(get_tree(0))));
    const TransactionRecord& other = start(kWriterA, plan_one_shot(make_increment(get_tree(1))));
    sleep_fiber(50ms);
    EXPECT_FALSE(rival.has_ended());
    EXPECT_TRUE(other.has_ended());
    return {};
  });
}

TEST_F(BlockedRetryTest, TurnOutlastsThePageFetchesOfItsCommit) {
  const TreeId table = get_tree(0);
  const TreeId uncached_index = get_tree(1);
  run_script([&](TransactionRunner& runner) -> Result<void> {
    std::unique_ptr<Transaction> retry = TRY(begin_retry(runner, table));
    TRY(retry->write_derived(uncached_index, "entry", ""));
    const RuleId rule = hold<PageReply>(kAnyNode, {kWriterA});
    get_cluster().get_scheduler().schedule(600ms, [this, rule] { remove_rule(rule); });
    start(kWriterA, plan_one_shot(make_increment(table)));
    return runner.commit(std::move(retry));
  });
}

TEST_F(BlockedRetryTest, TurnAfterAFailedStatementCoversTheLaterStatements) {
  const TreeId table = get_tree(0);
  run_script([&](TransactionRunner& runner) -> Result<void> {
    // The third attempt has a turn, which expires before the rival commits.
    for (int loss_count = 0; loss_count < 3; ++loss_count) {
      const std::unique_ptr<Transaction> loser = TRY(runner.begin({.requires_current_data = true}));
      TRY(make_increment(table)(*loser));
      TRY(create_runner()->run_one_shot({}, make_increment(table)));
      runner.record_loss(*loser);
      runner.release_turn();
    }
    std::unique_ptr<Transaction> retry = TRY(runner.begin({.requires_current_data = true}));
    TRY(make_increment(table)(*retry));
    start(kWriterA, plan_one_shot(make_increment(table)));
    sleep_fiber(500ms);
    return runner.commit(std::move(retry));
  });
}

TEST_F(BlockedRetryTest, NestedTransactionPassesTheWaitersOfItsParent) {
  const TreeId counter = get_tree(0);
  const TreeId queue = get_tree(1);
  const auto write_both_trees = [=](Transaction& transaction) -> Result<void> {
    TRY(make_increment(queue)(transaction));
    return make_increment(counter)(transaction);
  };
  constexpr std::size_t kQueueRowCount = 60;
  commit_rows(queue, kQueueRowCount);
  run_script([&](TransactionRunner& runner) -> Result<void> {
    std::unique_ptr<Transaction> retry = TRY(begin_retry(runner, counter));
    const std::shared_ptr<TransactionRunner> rival = create_runner();
    // A loser with many pages reserves all of them.
    for (int loss_count = 0; loss_count < 2; ++loss_count) {
      std::unique_ptr<Transaction> loser = TRY(rival->begin({.requires_current_data = true}));
      TRY(write_both_trees(*loser));
      TRY(put_rows(*loser, queue, kQueueRowCount));
      TRY(create_runner()->run_one_shot({}, make_increment(queue)));
      EXPECT_FALSE(rival->commit(std::move(loser)));
    }
    const auto has_rival_begun = std::make_shared<bool>(false);
    get_cluster().find_writer(kWriterA)->clients.spawn(
        [=] { *has_rival_begun = rival->begin({.requires_current_data = true}).has_value(); });
    sleep_fiber(5ms);
    TRY(runner.create_nested_runner()->run_one_shot({}, make_increment(queue)));
    EXPECT_FALSE(*has_rival_begun);
    return runner.commit(std::move(retry));
  });
}

}  // namespace
}  // namespace quorate::simulation
