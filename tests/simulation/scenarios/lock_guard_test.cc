// W14: a shared lock does not commit inside an exclusive one whose holder has read the clock.

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class LockGuardTest : public KeyValueScenario {
 protected:
  void SetUp() override {
    KeyValueScenario::SetUp();
    commit_key(kWriterA, tree_, "row", "old");
    commit(kWriterB, plan_one_shot(lock_shared_));
    // Writer B then learns of a guard only from the storage nodes.
    get_cluster().add_filter(
        [](const Envelope& envelope) { return envelope.get_if<ChosenEntry>() == nullptr; });
  }

  // Starts an exclusive holder on writer A, and returns as soon as it may read the clock.
  const TransactionRecord& start_holder() {
    const TransactionRecord& holder =
        start(kWriterA, plan_interactive([this](Transaction& transaction) -> Result<void> {
                transaction.record_row_lock(tree_, "row", RowLockKind::kUpdate);
                TRY(transaction.put(tree_, "row", "new"));
                has_read_clock_ = transaction.enforce_leaf_conflicts();
                sleep_until_set(may_commit_);
                return {};
              }));
    wait_until([this] { return has_read_clock_; });
    return holder;
  }

  static void sleep_until_set(const bool& flag) {
    while (!flag) {
      sleep_fiber(100us);
    }
  }

  const TreeId tree_ = get_tree(0);
  const Body lock_shared_ = [this](Transaction& transaction) -> Result<void> {
    transaction.record_row_lock(tree_, "row", RowLockKind::kShare);
    TRY(transaction.get(tree_, "row", ReadMode::kValidated));
    return {};
  };
  bool has_read_clock_ = false;
  bool may_commit_ = false;
};

TEST_F(LockGuardTest, HolderLosesToALaterSharedLockOnALaggingWriter) {
  const TransactionRecord& holder = start_holder();
  commit(kWriterB, plan_one_shot(lock_shared_));
  may_commit_ = true;
  EXPECT_EQ(wait_for_outcome(holder), Outcome::kFailed);
}

TEST_F(LockGuardTest, HolderLosesToAnEarlierSnapshotThatReadsTheClockLater) {
  bool has_snapshot = false;
  const TransactionRecord& rival =
      start(kWriterB, plan_one_shot([&](Transaction& transaction) -> Result<void> {
              has_snapshot = true;
              sleep_until_set(has_read_clock_);
              transaction.enforce_leaf_conflicts();
              return lock_shared_(transaction);
            }));
  wait_until([&] { return has_snapshot; });
  const TransactionRecord& holder = start_holder();
  EXPECT_EQ(wait_for_outcome(rival), Outcome::kCommitted);
  may_commit_ = true;
  EXPECT_EQ(wait_for_outcome(holder), Outcome::kFailed);
}

TEST_F(LockGuardTest, HolderCommitsWithoutASharedLock) {
  const TransactionRecord& holder = start_holder();
  may_commit_ = true;
  EXPECT_EQ(wait_for_outcome(holder), Outcome::kCommitted);
}

}  // namespace
}  // namespace quorate::simulation
