// The key markers of different trees are independent.

#include "tests/simulation/scenarios/runner_scenario.h"
#include "txn/locks/key_markers.h"

namespace quorate::simulation {
namespace {

using KeyMarkerTest = RunnerScenario;

TEST_F(KeyMarkerTest, LockOfTheSameKeyInAnotherTreeIsNoConflict) {
  const TreeId tree = get_tree(0);
  TreeId other_tree = get_next_page(tree);
  while (locate_marker(other_tree, "key").tree != locate_marker(tree, "key").tree) {
    other_tree = get_next_page(other_tree);
  }
  commit_key(kWriterA, tree, "key", "");
  const TransactionPlan child = plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.contains(tree, "key", ReadMode::kValidated));
    return transaction.put(get_tree(1), "child", "");
  });
  for (const TreeId locked_tree : {other_tree, tree}) {
    const TransactionPlan rival = plan_one_shot([&](Transaction& transaction) -> Result<void> {
      TRY(transaction.put(tree, "key", ""));
      return change_key_marker(transaction, locked_tree, "key", encode(locked_tree));
    });
    EXPECT_EQ(run_around(child, [&] { commit(kWriterB, rival); }),
              locked_tree == tree ? Outcome::kFailed : Outcome::kCommitted);
  }
}

TEST_F(KeyMarkerTest, MarkersOfADroppedTreeAreErased) {
  TreeId tree = PageId::kNone;
  commit(kWriterA, plan_one_shot([&](Transaction& transaction) -> Result<void> {
           tree = TRY(transaction.create_tree());
           return change_key_marker(transaction, tree, "key", "value");
         }));
  const TreeKey marker = locate_marker(tree, "key");
  EXPECT_EQ(read_committed_key(kWriterB, marker.tree, marker.key), "value");
  commit(kWriterA,
         plan_one_shot([&](Transaction& transaction) { return transaction.drop_tree(tree); }));
  run_for(3s);
  EXPECT_EQ(read_committed_key(kWriterB, marker.tree, marker.key), "absent");
}

}  // namespace
}  // namespace quorate::simulation
