// A one-shot schema change that loses only to a read vote submits its write set again.

#include "tests/simulation/scenarios/runner_scenario.h"

namespace quorate::simulation {
namespace {

using ResubmissionTest = RunnerScenario;

TEST_F(ResubmissionTest, SchemaChangeKeepsItsSpilledPages) {
  constexpr std::size_t kRowCount = 8000;
  const auto validate_guard = [](Transaction& transaction) -> Result<void> {
    TRY(transaction.contains(get_tree(0), "", ReadMode::kValidated));
    return transaction.put(get_tree(1), "key", "value");
  };
  int execution_count = 0;
  TreeId tree = TreeId::kNone;
  const auto load_tree = [&](Transaction& transaction) -> Result<void> {
    tree = TRY(transaction.create_tree());
    TRY(put_rows(transaction, tree, kRowCount));
    transaction.mark_schema_change(get_tree(2));
    TRY(transaction.contains(get_tree(0), "", ReadMode::kExclusive));
    if (++execution_count > 1) return {};
    // The read vote then outlasts the interval at which unused spills are freed.
    delay<AppendRequest>({kWriterB}, kAnyNode, 900ms);
    start(kWriterB, plan_one_shot(validate_guard));
    sleep_fiber(20ms);
    return {};
  };
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(runner.run_one_shot({}, load_tree));
    EXPECT_EQ(count_entries(*runner.begin({}).value(), tree).value(), kRowCount);
    return runner.run_one_shot(
        {}, [&](Transaction& transaction) { return transaction.drop_tree(tree); });
  });
  EXPECT_EQ(execution_count, 1);
}

}  // namespace
}  // namespace quorate::simulation
