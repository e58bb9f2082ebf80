// Executions that overlap in one writer, as those of its threads do.

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class ThreadTest : public KeyValueScenario {
 protected:
  static constexpr std::size_t kClientCount = 200;

  void adjust_options(ClusterOptions& options) override { options.preemption_probability = 0.1; }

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

  static Result<void> increment_derived_entry(Transaction& transaction) {
    const std::string value = TRY(read_key(transaction, get_tree(0), "key", ReadMode::kValidated));
    return transaction.write_derived(get_tree(0), "key", std::to_string(std::stoi(value) + 1));
  }
};

TEST_F(ThreadTest, DerivedWritesToABusyLeafAreRarelyExecutedTwice) {
  commit_key(kWriterA, get_tree(0), "first", "");
  std::size_t execution_count = 0;

  const std::size_t commit_count = run_clients([&](std::size_t client) {
    return plan_one_shot([&, client](Transaction& transaction) {
      ++execution_count;
      if (Monitor::find_held() == nullptr) sleep_fiber(200us);
      return transaction.write_derived(get_tree(0), std::to_string(client), "entry");
    });
  });

  EXPECT_EQ(commit_count, kClientCount);
  EXPECT_LT(execution_count, kClientCount * 5 / 4);
  for (std::size_t client = 0; client < kClientCount; ++client) {
    EXPECT_EQ(read_committed_key(kWriterB, get_tree(0), std::to_string(client)), "entry");
  }
}

TEST_F(ThreadTest, DerivedWriteToABusyLeafKeepsTheValidationOfARead) {
  commit_key(kWriterA, get_tree(0), "key", "0");

  const std::size_t commit_count =
      run_clients([](std::size_t /*client*/) { return plan_one_shot(increment_derived_entry); });

  EXPECT_EQ(commit_count, kClientCount);
  EXPECT_EQ(read_committed_key(kWriterB, get_tree(0), "key"), std::to_string(commit_count));
}

TEST_F(ThreadTest, PlacementOnABusyLeafLosesNoUpdate) {
  commit_key(kWriterA, get_tree(0), "key", "0");
  TransactionPlan increment = plan_interactive([](Transaction& transaction) -> Result<void> {
    const std::string value = TRY(read_key(transaction, get_tree(0), "key"));
    return transaction.put(get_tree(0), "key", std::to_string(std::stoi(value) + 1));
  });
  // Its placement then checks the leaf by version alone.
  increment.options.is_strong = true;
  std::size_t commit_count = 0;

  for (int round = 0; round < 10; ++round) {
    commit_count += run_clients([&](std::size_t client) {
      return client % 40 < 35 ? increment : plan_one_shot(increment_derived_entry);
    });
  }

  EXPECT_EQ(read_committed_key(kWriterB, get_tree(0), "key"), std::to_string(commit_count));
}

}  // namespace
}  // namespace quorate::simulation
