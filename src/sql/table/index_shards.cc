#include "sql/table/index_shards.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "protocol/topology.h"
#include "sql/table/index_key.h"

namespace quorate {
namespace {

std::string make_shard_key(Slot slot, std::string_view key) {
  return std::string(1, static_cast<char>(slot)).append(key);
}

KeyRange make_shard_range(Slot slot, const KeyRange& range) {
  return {.begin = make_shard_key(slot, range.begin),
          .end = range.end ? make_shard_key(slot, *range.end)
                           : get_prefix_end(make_shard_key(slot, ""))};
}

// Calls try_key with key in each shard until it returns true. The writer's own shard is first,
// because a row is usually changed where it was inserted.
template <typename Function>
Result<void> search_shards(StatementContext& context, std::string_view key, Function try_key) {
  if (TRY(try_key(make_shard_key(context.writer_slot, key)))) return {};
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slot != context.writer_slot && TRY(try_key(make_shard_key(slot, key)))) break;
  }
  return {};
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
    if (!std::exchange(is_open_, true)) {
      TRY(open_shards());
    } else if (!cursors_.empty() && !TRY(cursors_.front()->advance())) {
      cursors_.erase(cursors_.begin());
    }
    if (cursors_.empty()) return false;
    const auto get_order_key = [](const auto& cursor) { return cursor->get_key().substr(1); };
    std::iter_swap(cursors_.begin(), direction_ == ScanDirection::kForward
                                         ? std::ranges::min_element(cursors_, {}, get_order_key)
                                         : std::ranges::max_element(cursors_, {}, get_order_key));
    return true;
  }

  [[nodiscard]] std::string_view get_key() const override {
    return cursors_.front()->get_key().substr(1);
  }
  [[nodiscard]] std::string_view get_value() const override {
    return cursors_.front()->get_value();
  }

 private:
  Result<void> open_shards() {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      std::unique_ptr<Cursor> cursor =
          transaction_.scan(tree_, make_shard_range(slot, range_), direction_, mode_);
      if (TRY(cursor->advance())) cursors_.push_back(std::move(cursor));
    }
    return {};
  }

  Transaction& transaction_;
  TreeId tree_;
  KeyRange range_;
  ScanDirection direction_;
  ReadMode mode_;
  bool is_open_ = false;
  // Each is at an entry, and the first is at the current one.
  std::vector<std::unique_ptr<Cursor>> cursors_;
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
  TRY(search_shards(context, key, [&](std::string_view shard_key) -> Result<bool> {
    value = TRY(context.transaction->get(index.tree, shard_key, ReadMode::kSnapshot));
    return value.has_value();
  }));
  return value;
}

Result<bool> insert_index_entry(StatementContext& context, const IndexSchema& index,
                                std::string_view key, std::string_view value) {
  Transaction& transaction = *context.transaction;
  std::string shard_key;
  if (index.is_sharded) key = shard_key = make_shard_key(context.writer_slot, key);
  // While an index is built, the build writes its entries too.
  if (!index.is_readable) return transaction.insert(index.tree, key, value);
  if (index.is_unique()) return transaction.insert_derived(index.tree, key, value);
  TRY(transaction.write_derived(index.tree, key, value));
  return true;
}

Result<void> erase_index_entry(StatementContext& context, const IndexSchema& index,
                               std::string_view key) {
  const auto erase_key = [&](std::string_view stored_key) -> Result<bool> {
    Transaction& transaction = *context.transaction;
    if (!index.is_readable) return transaction.erase(index.tree, stored_key);
    if (index.is_sharded &&
        !TRY(transaction.contains(index.tree, stored_key, ReadMode::kSnapshot))) {
      return false;
    }
    TRY(transaction.write_derived(index.tree, stored_key, std::nullopt));
    return true;
  };
  if (index.is_sharded) return search_shards(context, key, erase_key);
  TRY(erase_key(key));
  return {};
}

}  // namespace quorate
