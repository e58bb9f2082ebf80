// Stamps show the uses of a row that leave its value unchanged.

#include "tests/simulation/scenarios/runner_scenario.h"

namespace quorate::simulation {
namespace {

using StampConflictTest = RunnerScenario;

TEST_F(StampConflictTest, KeyCheckLosesOnlyToALockOrReplacementOfItsKey) {
  const TreeId tree = get_tree(0);
  commit_key(kWriterA, tree, "checked", "");
  commit_key(kWriterA, tree, "other", "");
  const TransactionPlan child = plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.contains(tree, "checked", ReadMode::kValidated));
    return transaction.put(get_tree(1), "child", "");
  });
  for (const std::string_view key : {"other", "checked"}) {
    for (const bool replaces_row : {false, true}) {
      const TransactionPlan rival = plan_one_shot([&](Transaction& transaction) -> Result<void> {
        if (!replaces_row) return transaction.lock_key(tree, key);
        TRY(transaction.erase(tree, key));
        return transaction.put(tree, key, "");
      });
      EXPECT_EQ(run_around(child, [&] { commit(kWriterB, rival); }),
                key == "checked" ? Outcome::kFailed : Outcome::kCommitted);
    }
  }
}

}  // namespace
}  // namespace quorate::simulation
