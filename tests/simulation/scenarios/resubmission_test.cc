// A one-shot schema change that loses only to a read vote submits its write set again.

#include "base/probe.h"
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

TEST_F(ResubmissionTest, SchemaChangeStillFollowsItsPredecessor) {
  const auto validate_guard = [](Transaction& transaction) -> Result<void> {
    TRY(transaction.contains(get_tree(0), "", ReadMode::kValidated));
    return transaction.put(get_tree(1), "key", "value");
  };
  const auto put_first_key = [](Transaction& transaction) {
    return transaction.put(get_tree(3), "first", "value");
  };
  // The next request for the votes of this attempt follows at about 1 s.
  const RuleId rule = drop<VoteRequest>({kWriterA}, kAnyNode);
  const TransactionRecord& predecessor = start(kWriterA, plan_one_shot(put_first_key));
  run_for(700ms);
  remove_rule(rule);
  delay<AppendRequest>({kWriterB}, kAnyNode, 50ms);
  start(kWriterB, plan_one_shot(validate_guard));
  run_for(20ms);
  const std::uint64_t resubmission_count = Probe::get_counts().at("txn.submitted_again");
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      transaction.mark_schema_change(get_tree(2));
      TRY(transaction.contains(get_tree(0), "", ReadMode::kExclusive));
      return transaction.put(get_tree(3), "second", "value");
    }));
    EXPECT_EQ(count_entries(*runner.begin({}).value(), get_tree(3)).value(), 2);
    return {};
  });
  EXPECT_GT(Probe::get_counts().at("txn.submitted_again"), resubmission_count);
  EXPECT_EQ(wait_for_outcome(predecessor), Outcome::kCommitted);
}

}  // namespace
}  // namespace quorate::simulation
