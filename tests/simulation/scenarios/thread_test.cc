// Executions that overlap in one writer, as those of its threads do.

#include <set>

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class ThreadTest : public KeyValueScenario {
 protected:
  static constexpr std::size_t kClientCount = 200;

  void adjust_options(ClusterOptions& options) override { options.preemption_probability = 0.01; }

  // Starts the plans in quick succession, and returns how many commit.
  std::size_t run_clients(absl::FunctionRef<TransactionPlan(std::size_t)> make_plan) {
    std::vector<const TransactionRecord*> transactions;
    for (std::size_t client = 0; client < kClientCount; ++client) {
      transactions.push_back(&start(kWriterA, make_plan(client)));
      run_for(50us);
    }
    return std::ranges::count_if(transactions, [&](const TransactionRecord* transaction) {
      return wait_for_outcome(*transaction) == Outcome::kCommitted;
    });
  }

  // Lets other executions overtake one that does not hold the writer's lock.
  static void delay_execution() {
    if (Monitor::find_held() == nullptr) sleep_fiber(200us);
  }

  static Result<void> increment_key(Transaction& transaction, const std::string& key) {
    const std::string value = TRY(read_key(transaction, get_tree(0), key));
    delay_execution();
    return transaction.put(get_tree(0), key,
                           std::to_string(value == "absent" ? 1 : std::stoi(value) + 1));
  }

  // Inserts the number of entries that tree 0 had, under the key of client.
  static Result<void> append_count(Transaction& transaction, std::size_t client) {
    std::size_t count = 0;
    for (const auto cursor =
             transaction.scan(get_tree(0), {}, ScanDirection::kForward, ReadMode::kSnapshot);
         TRY(cursor->advance());) {
      ++count;
    }
    delay_execution();
    return transaction.put(get_tree(0), std::to_string(client), std::to_string(count));
  }
};

TEST_F(ThreadTest, TransactionsThatShareOnlyALeafAreRarelyExecutedTwice) {
  commit_key(kWriterA, get_tree(0), "first", "");
  std::size_t execution_count = 0;

  const std::size_t commit_count = run_clients([&](std::size_t client) {
    return plan_one_shot([&, client](Transaction& transaction) {
      ++execution_count;
      return increment_key(transaction, std::to_string(client));
    });
  });

  EXPECT_EQ(commit_count, kClientCount);
  EXPECT_LT(execution_count, kClientCount * 5 / 4);
  for (std::size_t client = 0; client < kClientCount; ++client) {
    EXPECT_EQ(read_committed_key(kWriterB, get_tree(0), std::to_string(client)), "1");
  }
}

TEST_F(ThreadTest, TransactionsThatShareAKeyLoseNoUpdate) {
  commit_key(kWriterA, get_tree(0), "key", "0");
  const TransactionPlan increment =
      plan_one_shot([](Transaction& transaction) { return increment_key(transaction, "key"); });

  const std::size_t commit_count = run_clients([&](std::size_t client) {
    return client % 2 == 0 ? increment : make_interactive(increment);
  });

  EXPECT_GE(commit_count, kClientCount / 2);
  EXPECT_EQ(read_committed_key(kWriterB, get_tree(0), "key"), std::to_string(commit_count));
}

TEST_F(ThreadTest, TransactionThatScannedItsLeafIsExecutedAgain) {
  commit_key(kWriterA, get_tree(0), "first", "");

  run_clients([](std::size_t client) {
    return plan_one_shot(
        [=](Transaction& transaction) { return append_count(transaction, client); });
  });

  std::set<std::string> counts;
  for (std::size_t client = 0; client < kClientCount; ++client) {
    counts.insert(read_committed_key(kWriterB, get_tree(0), std::to_string(client)));
  }
  EXPECT_EQ(counts.size(), kClientCount);
}

TEST_F(ThreadTest, TransactionSeesTheWritesOfOneThatLockedItsRow) {
  commit_key(kWriterA, get_tree(0), "copy", "");
  commit_key(kWriterA, get_tree(1), "original", "old");
  TransactionPlan copy = plan_one_shot([](Transaction& transaction) -> Result<void> {
    return transaction.put(get_tree(0), "copy",
                           TRY(read_key(transaction, get_tree(1), "original")));
  });
  // Its attempt then does not validate the read.
  copy.options.is_strong = true;

  const Outcome outcome = run_around(copy, [&] {
    commit(kWriterA, plan_one_shot([](Transaction& transaction) -> Result<void> {
             TRY(read_key(transaction, get_tree(0), "copy", ReadMode::kExclusive));
             return transaction.put(get_tree(1), "original", "new");
           }));
  });

  EXPECT_EQ(outcome, Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterB, get_tree(0), "copy"), "new");
}

TEST_F(ThreadTest, RebasedLockFailsTheHolderOfANamedLock) {
  const TreeId tree = get_tree(0);
  commit_key(kWriterA, tree, "held", "");
  const TransactionPlan holder = plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(isolate_key(transaction, tree, "held"));
    return transaction.put(tree, "held", "changed");
  });
  std::size_t execution_count = 0;
  const TransactionPlan rival = plan_one_shot([&](Transaction& transaction) -> Result<void> {
    ++execution_count;
    TRY(read_key(transaction, tree, "held", ReadMode::kExclusive));
    return transaction.put(tree, "other", "");
  });

  const Outcome outcome = run_around(holder, [&] {
    EXPECT_EQ(run_around(rival, [&] { commit_key(kWriterA, tree, "first", ""); }),
              Outcome::kCommitted);
  });

  EXPECT_EQ(execution_count, 1);
  EXPECT_EQ(outcome, Outcome::kFailed);
}

}  // namespace
}  // namespace quorate::simulation
