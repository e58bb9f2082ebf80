#include "tests/simulation/workload/dropped_tree_checker.h"

#include "sql/catalog/system_trees.h"
#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

using DroppedTreeCheckerTest = KeyValueScenario;

// Below the SQL layer, no guard page stops such a write.
TEST_F(DroppedTreeCheckerTest, ReportsOnlyAWriteThatFollowsTheDrop) {
  DroppedTreeChecker checker(get_cluster());
  const auto write_key = [](Transaction& transaction) {
    return transaction.put(get_tree(0), "key", "new");
  };
  commit_key(kWriterB, get_tree(0), "key", "old");
  const RuleId no_stream =
      add_rule<ChosenEntry>(kAnyNode, {kWriterB}, [](const Envelope&) { return false; });
  const RuleId no_fetches =
      add_rule<FetchReply>(kAnyNode, {kWriterB}, [](const Envelope&) { return false; });
  const TransactionRecord& drop = start(kWriterA, plan_one_shot([](Transaction& transaction) {
                                          transaction.mark_schema_change(kCatalogTree);
                                          return transaction.drop_tree(get_tree(0));
                                        }));
  run_for(20ms);
  EXPECT_TRUE(checker.check_commits({get_tree(0)}));
  commit(kWriterB, plan_one_shot(write_key));
  remove_rule(no_stream);
  remove_rule(no_fetches);
  ASSERT_EQ(wait_for_outcome(drop), Outcome::kCommitted);
  EXPECT_FALSE(checker.check_commits({get_tree(0)}));
}

}  // namespace
}  // namespace quorate::simulation
