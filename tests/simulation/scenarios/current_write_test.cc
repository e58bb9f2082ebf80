// A transaction that may write does not miss a commit that another writer has acknowledged (W10).

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class CurrentWriteTest : public KeyValueScenario {
 protected:
  // Writer B commits a new value of the source, which writer A does not receive for 30 ms.
  Outcome run_on_stale_writer(const TransactionPlan& plan) {
    commit_key(kWriterA, source_, "key", "old");
    commit_key(kWriterA, target_, "key", "none");
    const std::vector rules = {hold<ChosenEntry>(kAnyNode, {kWriterA}),
                               hold<FetchReply>(kAnyNode, {kWriterA})};
    commit_key(kWriterB, source_, "key", "new");
    const TransactionRecord& transaction = start(kWriterA, plan);
    run_for(30ms);
    remove_rules(rules);
    return wait_for_outcome(transaction);
  }

  Result<void> copy_value(Transaction& transaction) const {
    return transaction.put(target_, "key", TRY(read_key(transaction, source_, "key")));
  }

  Duration measure_commit(const TransactionPlan& plan) {
    run_for(50ms);
    const TransactionRecord& transaction = start(kWriterA, plan);
    EXPECT_EQ(wait_for_outcome(transaction), Outcome::kCommitted);
    return transaction.end_time - transaction.start_time;
  }

  TreeId source_ = get_tree(0);
  TreeId target_ = get_tree(1);
  Body copy_ = [this](Transaction& transaction) { return copy_value(transaction); };
};

TEST_F(CurrentWriteTest, PlainSnapshotIsStale) {
  TransactionPlan plan = plan_one_shot(copy_);
  plan.options.requires_current_data = false;
  EXPECT_EQ(run_on_stale_writer(plan), Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, target_, "key"), "old");
}

TEST_F(CurrentWriteTest, OneShotWriteIsReexecuted) {
  TransactionPlan plan = plan_one_shot(copy_);
  plan.options.max_retries = 0;
  EXPECT_EQ(run_on_stale_writer(plan), Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, target_, "key"), "new");
}

TEST_F(CurrentWriteTest, OneShotThatWroteNothingIsReexecuted) {
  EXPECT_EQ(run_on_stale_writer(plan_one_shot([&](Transaction& transaction) -> Result<void> {
              if (TRY(read_key(transaction, source_, "key")) == "old") return {};
              return copy_value(transaction);
            })),
            Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, target_, "key"), "new");
}

TEST_F(CurrentWriteTest, OneShotThatFailedIsReexecuted) {
  EXPECT_EQ(run_on_stale_writer(plan_one_shot([&](Transaction& transaction) -> Result<void> {
              if (TRY(read_key(transaction, source_, "key")) == "new") return {};
              return make_error(kRollbackCode, "the value is old");
            })),
            Outcome::kCommitted);
}

TEST_F(CurrentWriteTest, InteractiveWriteFailsAndItsRetrySynchronizesFirst) {
  EXPECT_EQ(run_on_stale_writer(plan_interactive(copy_)), Outcome::kFailed);
  EXPECT_EQ(run_on_stale_writer(plan_interactive(copy_)), Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, target_, "key"), "new");
}

TEST_F(CurrentWriteTest, InteractiveStatementThatWroteNothingFails) {
  Result<void> confirmation;
  run_on_stale_writer(plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.begin_statement(StatementKind::kWrite));
    TRY(read_key(transaction, source_, "key"));
    confirmation = transaction.confirm_statement();
    return {};
  }));
  ASSERT_FALSE(confirmation);
  EXPECT_EQ(confirmation.error()->code, ErrorCode::kSerializationFailure);
}

TEST_F(CurrentWriteTest, InteractiveWriteIgnoresOtherKeysOfAStaleLeaf) {
  EXPECT_EQ(run_on_stale_writer(plan_interactive([&](Transaction& transaction) -> Result<void> {
              return transaction.put(target_, "key", TRY(read_key(transaction, source_, "other")));
            })),
            Outcome::kCommitted);
}

TEST_F(CurrentWriteTest, InteractiveWriteIgnoresACommitThatBeganAfterIt) {
  commit_key(kWriterA, source_, "key", "old");
  EXPECT_EQ(
      run_around(plan_interactive(copy_), [&] { commit_key(kWriterB, source_, "key", "new"); }),
      Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, target_, "key"), "old");
}

TEST_F(CurrentWriteTest, LargeInteractiveTransactionContinuesOnCurrentData) {
  const TreeId large_tree = get_tree(2);
  commit(kWriterA, plan_one_shot([&](Transaction& transaction) -> Result<void> {
           for (int row = 0; row < 900; ++row) {
             TRY(transaction.put(large_tree, fmt::format("{:03}", row), std::string(2500, 'x')));
           }
           return {};
         }));
  EXPECT_EQ(run_on_stale_writer(plan_interactive([&](Transaction& transaction) -> Result<void> {
              const auto cursor =
                  transaction.scan(large_tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
              while (TRY(cursor->advance())) {
              }
              return copy_value(transaction);
            })),
            Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, target_, "key"), "new");
}

TEST_F(CurrentWriteTest, FreshCommitTakesTwoRoundTrips) {
  constexpr Duration kRoundTrip = 15ms;
  commit(kWriterA, plan_one_shot(copy_));
  delay({kWriterA}, kAnyNode, kRoundTrip);
  for (const TransactionPlan& plan : {plan_one_shot(copy_), plan_interactive(copy_)}) {
    EXPECT_LT(measure_commit(plan), 3 * kRoundTrip);
  }
}

}  // namespace
}  // namespace quorate::simulation
