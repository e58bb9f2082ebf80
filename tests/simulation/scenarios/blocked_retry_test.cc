// A retry keeps its reserved pages while its commit waits for another page.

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
    for (int loss_count = 0;; ++loss_count) {
      std::unique_ptr<Transaction> transaction =
          TRY(runner.begin({.requires_current_data = true, .is_strong = true}));
      TRY(make_increment(tree)(*transaction));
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

}  // namespace
}  // namespace quorate::simulation
