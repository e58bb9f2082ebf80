// A transaction that exceeds a size limit changes its method, but omits no check.

#include "base/probe.h"
#include "tests/simulation/scenarios/runner_scenario.h"
#include "txn/rows/row_transaction.h"

namespace quorate::simulation {
namespace {

class TransactionLimitTest : public RunnerScenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    commit_rows(large_tree_, /*row_count=*/1200);
    commit_key(kWriterA, table_, "key", "old");
  }

  // Writer A receives the new value of the key only while body or its commit is running.
  Outcome run_behind_update(const Body& body) {
    const std::vector rules = {hold<ChosenEntry>(kAnyNode, {kWriterA}),
                               hold<FetchReply>(kAnyNode, {kWriterA})};
    commit_key(kWriterB, table_, "key", "new");
    get_cluster().get_scheduler().schedule(30ms, [this, rules] { remove_rules(rules); });
    return run(kWriterA, plan_interactive(body));
  }

  void erase_all_rows() {
    commit(kWriterA, plan_one_shot([&](Transaction& transaction) -> Result<void> {
             for (std::size_t row = 0; row < 1200; ++row) {
               TRY(transaction.erase(large_tree_, format_key(row)));
             }
             return {};
           }));
  }

  TreeId large_tree_ = get_tree(0);
  TreeId table_ = get_tree(1);
};

TEST_F(TransactionLimitTest, PlacementOnManyLeavesDoesNotOverwriteAnUnseenCommit) {
  EXPECT_EQ(run_behind_update([&](Transaction& transaction) -> Result<void> {
              for (std::size_t row = 0; row < 1200; row += 3) {
                TRY(transaction.write_derived(large_tree_, format_key(row), "derived"));
              }
              return transaction.put(table_, "key", "overwritten");
            }),
            Outcome::kFailed);
  EXPECT_EQ(read_committed_key(kWriterC, table_, "key"), "new");
}

TEST_F(TransactionLimitTest, UntrackedGetFixesTheSnapshot) {
  run_behind_update([&](Transaction& transaction) -> Result<void> {
    const std::string value = TRY(read_key(transaction, table_, "key", ReadMode::kUntracked));
    EXPECT_EQ(TRY(count_entries(transaction, large_tree_)), 1200);
    EXPECT_EQ(TRY(read_key(transaction, table_, "key")), value);
    return transaction.put(table_, "key", value + " and changed");
  });
  EXPECT_EQ(read_committed_key(kWriterC, table_, "key"), "new and changed");
}

TEST_F(TransactionLimitTest, RepeatableReadKeepsTheSnapshotOfItsFirstQuery) {
  EXPECT_EQ(run_behind_update([&](Transaction& transaction) -> Result<void> {
              TRY(transaction.begin_statement(StatementKind::kRead));
              TRY(transaction.begin_statement(StatementKind::kRead));
              TRY(count_entries(transaction, large_tree_));
              EXPECT_EQ(TRY(read_key(transaction, table_, "key")), "old");
              return {};
            }),
            Outcome::kCommitted);
}

TEST_F(TransactionLimitTest, FailureOfAStaleUntrackedScanIsNotConfirmed) {
  EXPECT_EQ(
      run_behind_update([&](Transaction& transaction) -> Result<void> {
        TRY(transaction.begin_statement(StatementKind::kRead));
        TRY(transaction.begin_statement(StatementKind::kWrite));
        TRY(transaction.scan(table_, {}, ScanDirection::kForward, ReadMode::kUntracked)->advance());
        return transaction.confirm_statement();
      }),
      Outcome::kFailed);
}

// The simulated clock stands still during an execution, so a yield itself cannot be observed.
TEST_F(TransactionLimitTest, PlacementOfLongValidatedScansMayYield) {
  const auto count_atomic_placements = [] {
    return Probe::get_counts().at("txn.placed_rows_without_yield");
  };
  const std::uint64_t initial_count = count_atomic_placements();
  for (const TreeId tree : {table_, large_tree_}) {
    TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
      for (int scan_count = 0; scan_count < 10; ++scan_count) {
        TRY(count_entries(transaction, tree));
      }
      return transaction.put(table_, "key", "new");
    });
    plan.options.is_serializable = true;
    commit(kWriterA, plan);
    EXPECT_EQ(count_atomic_placements(), initial_count + 1);
  }
}

TEST_F(TransactionLimitTest, MergesWaitForALargeTransaction) {
  erase_all_rows();
  run_for(9s);
  EXPECT_EQ(run(kWriterA, plan_interactive([&](Transaction& transaction) -> Result<void> {
                  TRY(put_rows(transaction, large_tree_, /*row_count=*/1000));
                  sleep_fiber(3s);
                  return put_rows(transaction, large_tree_, /*row_count=*/6000);
                })),
            Outcome::kCommitted);
}

TEST_F(TransactionLimitTest, MergesInProgressPauseForATransactionThatGrowsLater) {
  const auto count_merges = [] { return Probe::get_counts().at("btree.merged_pages"); };
  std::uint64_t merge_count = count_merges();
  erase_all_rows();
  run_for(9s);
  wait_until([&] { return count_merges() > merge_count; });
  EXPECT_EQ(run(kWriterA, plan_interactive([&](Transaction& transaction) -> Result<void> {
                  sleep_fiber(3s);
                  TRY(transaction.drop_tree(TRY(transaction.create_tree())));
                  return put_rows(transaction, large_tree_, /*row_count=*/600);
                })),
            Outcome::kCommitted);
  merge_count = count_merges();
  run_for(3s);
  EXPECT_GT(count_merges(), merge_count + 100);
}

TEST_F(TransactionLimitTest, EveryReadBeforeTheFirstLockIsValidated) {
  const TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.begin_statement(StatementKind::kRead));
    TRY(transaction.begin_statement(StatementKind::kRead));
    for (int scan_count = 0; scan_count < 11; ++scan_count) {
      TRY(count_entries(transaction, large_tree_));
    }
    const std::string value = TRY(read_key(transaction, table_, "key"));
    TRY(transaction.begin_statement(StatementKind::kLocking));
    return transaction.put(get_tree(2), "copy", value);
  });
  EXPECT_EQ(run_around(plan, [&] { commit_key(kWriterB, table_, "key", "new"); }),
            Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, get_tree(2), "copy"), "new");
}

TEST_F(TransactionLimitTest, ScansAloneDoNotGrowTheReadLogWithoutLimit) {
  commit(kWriterA, plan_interactive([&](Transaction& transaction) -> Result<void> {
           for (int scan_count = 0; scan_count < 70'000; ++scan_count) {
             TRY(count_entries(transaction, table_));
           }
           EXPECT_LE(dynamic_cast<RowTransaction&>(transaction).get_reads().size(), 65'536);
           return {};
         }));
}

class SmallCacheLimitTest : public TransactionLimitTest {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.engine.cache_bytes = 16 * kPageBytes;
  }
};

TEST_F(SmallCacheLimitTest, EvictionOfAReadBeforeTheFirstLockIsNoConflict) {
  TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
    for (const StatementKind kind :
         {StatementKind::kRead, StatementKind::kRead, StatementKind::kLocking}) {
      TRY(count_entries(transaction, large_tree_));
      TRY(transaction.begin_statement(kind));
    }
    return transaction.put(table_, "key", "new");
  });
  plan.options.max_retries = 0;
  plan.options.is_strong = true;
  EXPECT_EQ(run(kWriterA, plan), Outcome::kCommitted);
}

}  // namespace
}  // namespace quorate::simulation
