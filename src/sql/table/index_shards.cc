#include "sql/table/index_shards.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "sql/table/index_key.h"
#include "txn/sharded_trees.h"

namespace quorate {
namespace {

static_assert(sizeof(UniqueId) == kMarkerStampBytes);

// This many consecutive deleted keys, as at the head of a queue, cost more than markers save.
constexpr std::size_t kMaxSkippedKeyCount = 300;
// The last leaves of a shard hold its recently written rows, which are likely to change again.
constexpr double kRecentLeafCount = 32;

// Calls try_key with the entry of key in each shard, until it returns true. The writer's own shard
// is first, because a row is usually changed where it was inserted.
template <typename Function>
Result<bool> search_shards(StatementContext& context, std::string_view key, Function try_key) {
  if (TRY(try_key(make_shard_key(context.writer_slot, key)))) return true;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slot != context.writer_slot && TRY(try_key(make_shard_key(slot, key)))) return true;
  }
  return false;
}

// A transaction that buffers its writes places them on later pages, from which ShardCompactor may
// have removed what it read. Any other commits only on the entries that it read.
bool is_buffering(const Transaction& transaction) {
  return transaction.get_write_count().has_value();
}

// Deletes key if it exists, and otherwise inserts it.
Result<void> add_marker(StatementContext& context, TreeId tree, std::string_view key) {
  get_sharded_trees(*context.transaction).add_tree(*context.transaction, tree);
  const UniqueId stamp = context.generate_unique_id();
  std::string marker = make_shard_key(kFirstMarkerShard + context.writer_slot, key);
  return context.transaction->write_derived(tree, marker.append(stamp.data(), stamp.size()), "");
}

// Returns false if the entry does not exist.
Result<bool> try_erase_entry(Transaction& transaction, TreeId tree, std::string_view entry) {
  const ReadMode mode = is_buffering(transaction) ? ReadMode::kValidated : ReadMode::kSnapshot;
  if (!TRY(transaction.contains(tree, entry, mode))) return false;
  TRY(transaction.write_derived(tree, entry, std::nullopt));
  return true;
}

// Returns false if the key needs a marker instead, as when its entry has outlasted its deletion.
Result<bool> try_insert_entry(Transaction& transaction, TreeId tree, std::string_view entry) {
  if (is_buffering(transaction)) {
    // If the key has a marker, ShardCompactor could write the entry, which would fail the commit.
    if (!TRY(transaction.may_have_written(tree, entry)) &&
        TRY(has_snapshot_marker(transaction, tree, get_logical_key(entry)))) {
      return false;
    }
  } else if (is_bulk_transaction(transaction) &&
             !TRY(has_snapshot_entry(transaction, tree, entry))) {
    // This write can be deferred. It replaces no entry, because a transaction that deletes a key
    // erases the entry that it has inserted itself.
    TRY(transaction.write_derived(tree, entry, ""));
    return true;
  }
  return transaction.insert_derived(tree, entry, "");
}

// Returns false if key is better deleted by a marker.
Result<bool> try_erase_own_entry(StatementContext& context, TreeId tree, std::string_view key) {
  Transaction& transaction = *context.transaction;
  const std::string entry = make_shard_key(context.writer_slot, key);
  // If key has a marker, ShardCompactor could erase the entry first, which would fail the commit.
  if (is_buffering(transaction) && !TRY(transaction.may_have_written(tree, entry)) &&
      (!TRY(has_snapshot_entry(transaction, tree, entry)) ||
       TRY(has_snapshot_marker(transaction, tree, key)))) {
    return false;
  }
  return try_erase_entry(transaction, tree, entry);
}

// Returns whether ShardCompactor could erase the entry of key before transaction commits, which
// would fail a transaction that erases it too.
Result<bool> may_lose_entry_to_compaction(StatementContext& context, TreeId tree,
                                          std::string_view key) {
  Transaction& transaction = *context.transaction;
  return is_buffering(transaction) &&
         !TRY(transaction.may_have_written(tree, make_shard_key(context.writer_slot, key))) &&
         TRY(has_snapshot_marker(transaction, tree, key));
}

// Erases the entry of key in the shard of another writer, unless that writer may be using its leaf.
// A transaction that deletes old rows thus writes no leaf of markers, on which it would lose if it
// grew large.
Result<bool> try_erase_old_entry(StatementContext& context, TreeId tree, std::string_view key) {
  Transaction& transaction = *context.transaction;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const std::string entry = make_shard_key(slot, key);
    if (slot == context.writer_slot || !TRY(has_snapshot_entry(transaction, tree, entry))) continue;
    const KeyRange later_keys = make_shard_range(slot, {.begin = std::string(key)});
    if (TRY(transaction.estimate_leaf_count(tree, later_keys)) < kRecentLeafCount ||
        TRY(has_snapshot_marker(transaction, tree, key))) {
      return false;
    }
    return try_erase_entry(transaction, tree, entry);
  }
  return false;
}

class MergingCursor final : public Cursor {
 public:
  MergingCursor(Transaction& transaction, TreeId tree, KeyRange range, ScanDirection direction,
                ReadMode mode)
      : transaction_(transaction),
        tree_(tree),
        range_(std::move(range)),
        direction_(direction),
        mode_(mode) {}

  Result<bool> advance() override {
    if (!std::exchange(is_open_, true)) TRY(open_shards());
    for (std::size_t skipped_count = 0;; ++skipped_count) {
      if (skipped_count == kMaxSkippedKeyCount)
        get_sharded_trees(transaction_).suspend_markers(tree_);
      // Entries are passed only now, so that a scan that stops has read no later ones.
      for (ShardCursor& shard : std::span(shards_).first(current_count_)) {
        if (!shard.has_markers) TRY(shard.advance(range_));
      }
      std::erase_if(shards_, [](const ShardCursor& shard) { return !shard.cursor; });
      select_next_key();
      if (current_count_ == 0) return false;
      if (TRY(count_current_key()) % 2 == 1) return true;
    }
  }

  [[nodiscard]] std::string_view get_key() const override { return key_; }
  [[nodiscard]] std::string_view get_value() const override { return {}; }

 private:
  struct ShardCursor {
    Result<void> advance(const KeyRange& range) {
      // If range begins just after a key, the stamps put the markers of that key into it.
      do {
        if (!TRY(cursor->advance())) cursor.reset();
        key = cursor ? get_logical_key(cursor->get_key()) : std::string_view();
      } while (has_markers && cursor && key < range.begin);
      return {};
    }

    // Null at the end of the range.
    std::unique_ptr<Cursor> cursor;
    bool has_markers = false;
    std::string_view key;
  };

  Result<void> open_shards() {
    get_sharded_trees(transaction_).add_tree(transaction_, tree_);
    for (Shard number = 0; number < kShardCount; ++number) {
      ShardCursor shard{
          .cursor = transaction_.scan(tree_, make_shard_range(number, range_), direction_, mode_),
          .has_markers = number >= kFirstMarkerShard};
      TRY(shard.advance(range_));
      if (shard.cursor) shards_.push_back(std::move(shard));
    }
    return {};
  }

  // Moves the shards that are at the next key to the front.
  void select_next_key() {
    current_count_ = shards_.empty() ? 0 : 1;
    for (std::size_t index = 1; index < shards_.size(); ++index) {
      const int order = shards_[index].key.compare(shards_.front().key);
      if (order != 0 && (order < 0) != (direction_ == ScanDirection::kForward)) continue;
      if (order != 0) current_count_ = 0;
      std::swap(shards_[current_count_++], shards_[index]);
    }
  }

  // Sets key_, passes its markers, and returns the number of its entries and markers.
  Result<std::size_t> count_current_key() {
    key_ = shards_.front().key;
    if (shards_.front().has_markers) key_ = key_copy_.assign(key_);
    std::size_t count = 0;
    for (ShardCursor& shard : std::span(shards_).first(current_count_)) {
      if (!shard.has_markers) ++count;
      for (; shard.has_markers && shard.cursor && shard.key == key_; ++count) {
        TRY(shard.advance(range_));
      }
    }
    return count;
  }

  Transaction& transaction_;
  TreeId tree_;
  KeyRange range_;
  ScanDirection direction_;
  ReadMode mode_;
  bool is_open_ = false;
  // The first current_count_ have stored key_.
  std::vector<ShardCursor> shards_;
  std::size_t current_count_ = 0;
  std::string_view key_;
  std::string key_copy_;
};

}  // namespace

std::unique_ptr<Cursor> scan_index(Transaction& transaction, const IndexSchema& index,
                                   KeyRange range, ScanDirection direction, ReadMode mode) {
  if (!index.is_sharded) return transaction.scan(index.tree, std::move(range), direction, mode);
  return std::make_unique<MergingCursor>(transaction, index.tree, std::move(range), direction,
                                         mode);
}

Result<double> estimate_index_leaves(Transaction& transaction, const IndexSchema& index,
                                     const KeyRange& range) {
  if (!index.is_sharded) return transaction.estimate_leaf_count(index.tree, range);
  double leaf_count = 0;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    leaf_count += TRY(transaction.estimate_leaf_count(index.tree, make_shard_range(slot, range)));
  }
  return leaf_count;
}

Result<std::optional<std::string_view>> find_index_entry(StatementContext& context,
                                                         const IndexSchema& index,
                                                         std::string_view key) {
  if (!index.is_sharded) return context.transaction->get(index.tree, key, ReadMode::kSnapshot);
  std::optional<std::string_view> value;
  // Other writers may already regard an incomplete index as readable, and so add markers.
  if (TRY(context.transaction
              ->scan(index.tree, make_marker_range(), ScanDirection::kForward, ReadMode::kSnapshot)
              ->advance())) {
    const KeyRange range{std::string(key), get_prefix_end(std::string(key))};
    if (TRY(scan_index(*context.transaction, index, range, ScanDirection::kForward,
                       ReadMode::kSnapshot)
                ->advance()))
      value = "";
    return value;
  }
  TRY(search_shards(context, key, [&](std::string_view shard_key) -> Result<bool> {
    value = TRY(context.transaction->get(index.tree, shard_key, ReadMode::kSnapshot));
    return value.has_value();
  }));
  return value;
}

Result<bool> insert_index_entry(StatementContext& context, const IndexSchema& index,
                                std::string_view key, std::string_view value) {
  Transaction& transaction = *context.transaction;
  // While an index is not readable, its build writes its entries too, so they are not derived.
  if (index.is_sharded) {
    const std::string entry = make_shard_key(context.writer_slot, key);
    const bool is_inserted =
        TRY(index.is_readable ? try_insert_entry(transaction, index.tree, entry)
                              : transaction.insert(index.tree, entry, value));
    if (!is_inserted) TRY(add_marker(context, index.tree, key));
    return true;
  }
  if (!index.is_readable) return transaction.insert(index.tree, key, value);
  if (index.is_unique()) return transaction.insert_derived(index.tree, key, value);
  TRY(transaction.write_derived(index.tree, key, value));
  return true;
}

Result<void> delete_index_entry(StatementContext& context, const IndexSchema& index,
                                std::string_view key) {
  Transaction& transaction = *context.transaction;
  if (!index.is_sharded || 1 + key.size() + kMarkerStampBytes > kMaxKeyBytes) {
    return erase_index_entry(context, index, key);
  }
  if (is_bulk_transaction(transaction) ||
      get_sharded_trees(transaction).are_markers_suspended(index.tree)) {
    return TRY(may_lose_entry_to_compaction(context, index.tree, key))
               ? add_marker(context, index.tree, key)
               : erase_index_entry(context, index, key);
  }
  if (TRY(try_erase_own_entry(context, index.tree, key))) return {};
  if (TRY(try_erase_old_entry(context, index.tree, key))) return {};
  return add_marker(context, index.tree, key);
}

Result<void> erase_index_entry(StatementContext& context, const IndexSchema& index,
                               std::string_view key) {
  Transaction& transaction = *context.transaction;
  if (index.is_sharded) {
    const bool is_erased =
        TRY(search_shards(context, key, [&](std::string_view entry) -> Result<bool> {
          if (!index.is_readable) return transaction.erase(index.tree, entry);
          // A validated search of an empty shard would end on the busy last leaf of the previous
          // one.
          if (is_buffering(transaction) && !TRY(transaction.may_have_written(index.tree, entry)) &&
              !TRY(has_snapshot_entry(transaction, index.tree, entry))) {
            return false;
          }
          return try_erase_entry(transaction, index.tree, entry);
        }));
    return is_erased ? Result<void>() : add_marker(context, index.tree, key);
  }
  if (index.is_readable) return transaction.write_derived(index.tree, key, std::nullopt);
  TRY(transaction.erase(index.tree, key));
  return {};
}

}  // namespace quorate
