// Pages that a transaction has committed ahead of itself stay private (F3), are validated whatever
// the cache holds (W1), and can be freed.

#include "base/codec.h"
#include "btree/search.h"
#include "page/redo.h"
#include "storage/pages/page_keys.h"
#include "tests/simulation/scenarios/runner_scenario.h"
#include "txn/internal_trees.h"

namespace quorate::simulation {
namespace {

class SpilledPageTest : public RunnerScenario {
 protected:
  static constexpr std::size_t kSpillPageCount = 16;
  static constexpr std::size_t kCachePageCount = 16;
  static constexpr std::size_t kRowCount = 30 * kCachePageCount;

  void adjust_options(ClusterOptions& options) override {
    RunnerScenario::adjust_options(options);
    options.engine.spill_page_count = kSpillPageCount;
    options.engine.cache_bytes = kCachePageCount * kPageBytes;
  }

  // Reads each leaf of get_tree(0) twice in a row, because the cache prefers such pages.
  static Result<void> replace_cache(TransactionRunner& runner) {
    const auto nested_runner = runner.create_nested_runner();
    for (std::size_t row = 0; row < kRowCount; ++row) {
      TRY(TRY(nested_runner->begin({}))->get(get_tree(0), format_key(row), ReadMode::kSnapshot));
      sleep_fiber(1ms);
    }
    return {};
  }

  // Returns a new tree whose only page has been spilled and written again.
  static Result<TreeId> rewrite_spilled_root(Transaction& transaction) {
    const TreeId tree = TRY(transaction.create_tree());
    for (std::size_t count = 0; count < 2 * kSpillPageCount; ++count) {
      TRY(transaction.drop_tree(TRY(transaction.create_tree())));
    }
    TRY(transaction.put(tree, "own", ""));
    return tree;
  }

  // Replaces the newest revision of page by redo that does not apply, on every replica.
  void store_invalid_redo(PageId page) {
    for (const NodeId node : get_cluster().get_storage_nodes()) {
      auto& values = get_stored_values(node, page);
      const MaterializedPage stored = materialize_stored_page(node, page).value();
      ASSERT_EQ(stored.version, 2);
      const std::string redo = encode(PageOperation(EraseEntry{.index = 1000}));
      values.resize(1);
      values.back() = encode(PageRevision{1, stored.origin, /*is_image=*/true, stored.image}) +
                      encode(PageRevision{2, stored.origin, /*is_image=*/false, redo});
    }
  }

  std::vector<std::string>& get_stored_values(NodeId node, PageId page) {
    return get_cluster()
        .get_device(node)
        .image.store_entries.at(make_store_key(KeyKind::kPage, page))
        .values;
  }

  Result<MaterializedPage> materialize_stored_page(NodeId node, PageId page) {
    std::string history;
    for (const std::string& value : get_stored_values(node, page)) {
      history += value;
    }
    return materialize_page(history, make_unbounded_snapshot());
  }

  // The second checkpoint drops the redo of the first from memory.
  void write_checkpoints() {
    for (const RegisterId id : {kX, kZ}) {
      commit(kWriterA, plan_increment({id}));
      run_for(1s);
    }
  }
};

TEST_F(SpilledPageTest, CompactorDoesNotReachAPrivateTree) {
  run_script([](TransactionRunner& runner) -> Result<void> {
    auto transaction = TRY(runner.begin({.requires_current_data = true}));
    const TreeId tree = TRY(transaction->create_tree());
    const std::string marker =
        make_shard_key(kFirstMarkerShard + get_slot(kWriterA), "a").append(kMarkerStampBytes, 's');
    TRY(transaction->put(tree, marker, ""));
    TRY(transaction->drop_tree(TRY(rewrite_spilled_root(*transaction))));
    ShardedTreeRegistry& registry = get_sharded_trees(*transaction);
    registry.add_tree(*transaction, tree);
    registry.suspend_markers(tree);
    EXPECT_FALSE(registry.has_tree(tree));
    sleep_fiber(4s);
    EXPECT_TRUE(TRY(transaction->contains(tree, marker, ReadMode::kSnapshot)));
    TRY(transaction->drop_tree(tree));
    return runner.commit(std::move(transaction));
  });
}

TEST_F(SpilledPageTest, EvictedSpilledPagesCommit) {
  commit_rows(get_tree(0), kRowCount);
  run_script([](TransactionRunner& runner) -> Result<void> {
    auto transaction = TRY(runner.begin({.requires_current_data = true}));
    // The first root is validated by a spill, and the second by the commit.
    for (int count = 0; count < 2; ++count) {
      TRY(transaction->drop_tree(TRY(rewrite_spilled_root(*transaction))));
      TRY(replace_cache(runner));
    }
    return runner.commit(std::move(transaction));
  });
}

TEST_F(SpilledPageTest, EvictedSpilledPageWithAStaleBaseDoesNotCommit) {
  commit_rows(get_tree(0), kRowCount);
  run_script([](TransactionRunner& runner) -> Result<void> {
    auto transaction = TRY(runner.begin({.requires_current_data = true}));
    const TreeId tree = TRY(rewrite_spilled_root(*transaction));
    TRY(transaction->drop_tree(tree));
    // The later commits raise the floor of the replicas above the first (V3).
    for (int count = 0; count < 20; ++count) {
      TRY(runner.create_nested_runner()->run_one_shot({}, [&](Transaction& other) {
        return other.put(count == 0 ? tree : get_tree(1), format_key(count), "");
      }));
      sleep_fiber(500ms);
    }
    TRY(replace_cache(runner));
    const Result<void> result = runner.commit(std::move(transaction));
    EXPECT_TRUE(!result && result.error()->code == ErrorCode::kSerializationFailure);
    return {};
  });
}

TEST_F(SpilledPageTest, KeyMarkersOfAnEarlierReleaseAreErasedFromTheLists) {
  run_script([](TransactionRunner& runner) -> Result<void> {
    const auto get_list = [](std::size_t index) {
      return get_spilled_page_tree(get_slot(kWriterA), index);
    };
    // The unique ids of epoch 9 decode as a SpillEntry, with the epoch of slot 0 or a later one.
    const std::string unique_id = std::string("\0\0\0\x09", 4) + std::string(9, '\0');
    const std::vector<std::string> values = {unique_id, std::string("\0\x01\x7f\0", 4), "", "\xff"};
    TRY(runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      for (std::size_t index = 1; index < kSpillListsPerSlot; ++index) {
        for (const char* const key : {"\x01\x02", "\x80\x81\x01\x05"}) {
          TRY(transaction.put(get_list(index), key, values[index % values.size()]));
        }
      }
      return {};
    }));
    // The final checks fail unless the pages of these aborted transactions are freed.
    for (std::size_t count = 0; count < kSpillListsPerSlot; ++count) {
      const auto transaction = TRY(runner.begin({.requires_current_data = true}));
      TRY(put_rows(*transaction, TRY(transaction->create_tree()), /*row_count=*/90));
    }
    sleep_fiber(5s);
    for (std::size_t index = 0; index < kSpillListsPerSlot; ++index) {
      EXPECT_EQ(TRY(count_entries(*TRY(runner.begin({})), get_list(index))), 0);
    }
    return {};
  });
}

TEST_F(SpilledPageTest, DroppedTreeIsFreedAlthoughTheRedoOfItsRootDoesNotApply) {
  TreeId tree = PageId::kNone;
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
      tree = TRY(transaction.create_tree());
      return {};
    }));
    return runner.run_one_shot({}, [&](Transaction& transaction) {
      return put_rows(transaction, tree, /*row_count=*/12);
    });
  });
  write_checkpoints();
  ASSERT_NO_FATAL_FAILURE(store_invalid_redo(tree));
  restart({kWriterA, kWriterB, kWriterC});
  wait_until_ready({kWriterA, kWriterB, kWriterC});
  run_script([&](TransactionRunner& runner) {
    const auto count = count_entries(*runner.begin({}).value(), tree);
    EXPECT_TRUE(!count && count.error()->code == ErrorCode::kDataCorrupted);
    return runner.run_one_shot(
        {}, [&](Transaction& transaction) { return transaction.drop_tree(tree); });
  });
  // The final checks fail unless the leaves are freed too.
  run_for(15s);
  write_checkpoints();
  for (const NodeId node : get_cluster().get_storage_nodes()) {
    Page page;
    ASSERT_TRUE(apply_redo(page, materialize_stored_page(node, tree).value().image));
    EXPECT_TRUE(is_freed(page));
  }
}

}  // namespace
}  // namespace quorate::simulation
