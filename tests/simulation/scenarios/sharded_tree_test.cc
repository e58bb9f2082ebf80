// Compaction keeps the set of keys of a sharded tree, and a validated scan depends only on that
// set.

#include "tests/simulation/scenarios/runner_scenario.h"

namespace quorate::simulation {
namespace {

class ShardedTreeTest : public RunnerScenario {
 protected:
  static std::string make_marker(std::string_view key, char stamp = 's') {
    return make_shard_key(kFirstMarkerShard + get_slot(kWriterA), key)
        .append(kMarkerStampBytes, stamp);
  }

  static Result<void> store_keys(TransactionRunner& runner,
                                 const std::vector<std::string>& stored_keys) {
    return runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      get_sharded_trees(transaction).add_tree(transaction, get_tree(0));
      for (const std::string& stored_key : stored_keys) {
        TRY(transaction.put(get_tree(0), stored_key, ""));
      }
      return {};
    });
  }

  // Returns whether a serializable scan commits after a concurrent commit of stored_keys.
  static Result<bool> does_scan_commit(TransactionRunner& runner,
                                       const std::vector<std::string>& stored_keys) {
    auto transaction = TRY(runner.begin({.is_serializable = true}));
    TRY(count_entries(*transaction, get_tree(0)));
    TRY(transaction->put(get_tree(1), "result", ""));
    TRY(store_keys(*runner.create_nested_runner(), stored_keys));
    return runner.commit(std::move(transaction)).has_value();
  }
};

TEST_F(ShardedTreeTest, ScanLosesOnlyIfTheParityOfAKeyChanges) {
  run_script([](TransactionRunner& runner) -> Result<void> {
    EXPECT_FALSE(TRY(does_scan_commit(runner, {make_shard_key(3, "a")})));
    EXPECT_TRUE(TRY(does_scan_commit(runner, {make_marker("a"), make_shard_key(4, "a")})));
    EXPECT_FALSE(TRY(does_scan_commit(runner, {make_marker("a", 't')})));
    return {};
  });
}

TEST_F(ShardedTreeTest, CompactionLeavesOneEntryOfEachOddKey) {
  run_script([](TransactionRunner& runner) -> Result<void> {
    TRY(store_keys(runner, {make_shard_key(3, "a"), make_marker("a"), make_marker("b"),
                            make_marker("c"), make_marker("c", 't')}));
    sleep_fiber(4s);
    const auto transaction = TRY(runner.begin({}));
    EXPECT_EQ(TRY(count_entries(*transaction, get_tree(0))), 1);
    EXPECT_TRUE(TRY(transaction->contains(get_tree(0), make_shard_key(get_slot(kWriterA), "b"),
                                          ReadMode::kSnapshot)));
    return {};
  });
}

TEST_F(ShardedTreeTest, ViewDoesNotMovePastAnEntryThatWasFoundAbsent) {
  run_script([](TransactionRunner& runner) {
    const std::string entry = make_shard_key(get_slot(kWriterA), "a");
    bool is_stored = false;
    const auto search_twice = [&](Transaction& transaction) -> Result<void> {
      const bool had_entry = TRY(has_snapshot_entry(transaction, get_tree(0), entry));
      if (!std::exchange(is_stored, true)) TRY(store_keys(*runner.create_nested_runner(), {entry}));
      TRY(runner.confirm_reads(transaction));
      EXPECT_EQ(TRY(has_snapshot_entry(transaction, get_tree(0), entry)), had_entry);
      return {};
    };
    return runner.run_one_shot({.requires_current_data = true}, search_twice);
  });
}

}  // namespace
}  // namespace quorate::simulation
