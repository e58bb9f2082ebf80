#include "txn/sharded_trees.h"

#include "btree/search.h"
#include "txn/rows/row_transaction.h"
#include "txn/transaction_internals.h"

namespace quorate {
namespace {

constexpr int kSuspendedPassCount = 10;

}  // namespace

std::string make_shard_key(Shard shard, std::string_view key) {
  return std::string(1, static_cast<char>(shard)).append(key);
}

KeyRange make_shard_range(Shard shard, const KeyRange& range) {
  return {.begin = make_shard_key(shard, range.begin),
          .end = range.end ? make_shard_key(shard, *range.end) : make_shard_key(shard + 1, "")};
}

KeyRange make_marker_range() {
  return {.begin = make_shard_key(kFirstMarkerShard, "")};
}

Result<std::size_t> count_stored_keys(TreeReader& reader, TreeId tree, std::string_view key,
                                      Shard first_shard) {
  std::size_t count = 0;
  for (Shard shard = first_shard; shard < kShardCount;) {
    const std::string prefix = make_shard_key(shard, key);
    auto [leaf, index] = TRY(find_position(reader, tree, prefix));
    // The high key stands for the entries of the later leaves, which then need not be read.
    std::string_view next_key;
    while (true) {
      const Page& image = *leaf.image;
      const bool is_at_end = index == image.get_entry_count();
      if (is_at_end && image.get_right_sibling() == PageId::kNone) return count;
      next_key = is_at_end ? image.get_high_key() : image.get_key(index);
      if (!next_key.starts_with(prefix)) break;
      if (is_at_end) {
        leaf = TRY(read_linked_page(reader, leaf, image.get_right_sibling()));
        index = 0;
      } else {
        ++count;
        ++index;
      }
    }
    // Skips the empty shards.
    shard = std::max<Shard>(shard + 1, get_shard(next_key));
  }
  return count;
}

void ShardedTreeRegistry::add_tree(Transaction& user, TreeId tree) {
  if (get_page_transaction(user).has_allocated(tree)) return;
  const MutexLock lock(mutex_);
  suspended_pass_counts_.try_emplace(tree);
}

void ShardedTreeRegistry::remove_tree(TreeId tree) {
  const MutexLock lock(mutex_);
  suspended_pass_counts_.erase(tree);
}

bool ShardedTreeRegistry::has_tree(TreeId tree) const {
  const MutexLock lock(mutex_);
  return suspended_pass_counts_.contains(tree);
}

void ShardedTreeRegistry::suspend_markers(TreeId tree) {
  const MutexLock lock(mutex_);
  const auto entry = suspended_pass_counts_.find(tree);
  if (entry != suspended_pass_counts_.end()) entry->second = kSuspendedPassCount;
}

bool ShardedTreeRegistry::are_markers_suspended(TreeId tree) const {
  const MutexLock lock(mutex_);
  const auto entry = suspended_pass_counts_.find(tree);
  return entry != suspended_pass_counts_.end() && entry->second > 0;
}

std::vector<TreeId> ShardedTreeRegistry::begin_pass() {
  const MutexLock lock(mutex_);
  std::vector<TreeId> trees;
  trees.reserve(suspended_pass_counts_.size());
  for (auto& [tree, pass_count] : suspended_pass_counts_) {
    trees.push_back(tree);
    if (pass_count > 0) --pass_count;
  }
  return trees;
}

ShardedTreeRegistry& get_sharded_trees(Transaction& transaction) {
  return get_services(transaction).sharded_trees;
}

bool is_bulk_transaction(Transaction& transaction) {
  if (const auto write_count = transaction.get_write_count()) {
    return *write_count >= kMinBulkWriteCount;
  }
  return get_page_transaction(transaction).is_long();
}

Result<bool> has_snapshot_entry(Transaction& transaction, TreeId tree,
                                std::string_view stored_key) {
  if (get_page_transaction(transaction).has_allocated(tree)) return false;
  return read_snapshot(transaction, [&](ReadView& view) -> Result<bool> {
    const bool is_buffering = transaction.get_write_count().has_value();
    const ReadView::PointRead point_read(view,
                                         is_buffering ? std::optional(stored_key) : std::nullopt);
    const ReadView::KeyUse key_use(view, tree, stored_key);
    const EntryPosition position = TRY(find_position(view, tree, stored_key));
    // A deferred write can depend on the result, and is applied after the view has moved.
    if (const PageHandle& leaf = position.page; !is_buffering) {
      get_page_transaction(transaction)
          .get_freshness()
          .record_read({tree, leaf.id, leaf.version, leaf.image->get_right_sibling()});
    }
    return position.has_key(stored_key);
  });
}

Result<bool> has_snapshot_marker(Transaction& transaction, TreeId tree, std::string_view key) {
  if (get_page_transaction(transaction).has_allocated(tree)) return false;
  return read_snapshot(transaction, [&](ReadView& view) -> Result<bool> {
    // No commit writes this key, so the search waits for none that is pending.
    const ReadView::PointRead point_read(view, "");
    return TRY(count_stored_keys(view, tree, key, kFirstMarkerShard)) > 0;
  });
}

}  // namespace quorate
