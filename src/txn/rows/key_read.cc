#include "txn/rows/key_read.h"

#include "btree/range_comparison.h"
#include "btree/search.h"
#include "txn/locks/shared_row_locks.h"
#include "txn/sharded_trees.h"

namespace quorate {
namespace {

// Returns whether the key of an entry or marker is in the set of a sharded tree.
Result<bool> has_logical_key(ReadView& view, TreeId tree, std::string_view stored_key) {
  return TRY(count_stored_keys(view, tree, get_logical_key(stored_key))) % 2 == 1;
}

// A scan of a sharded tree reads its range in every shard, so it depends only on the set of keys.
Result<std::optional<std::string>> find_change_in_range(ReadView& view, ReadView& later_view,
                                                        Transaction& transaction, TreeId tree,
                                                        KeyRange range) {
  while (auto key = TRY(find_first_difference(view, later_view, tree, range,
                                              [&] { return transaction.check_for_interrupt(); }))) {
    if (!get_sharded_trees(transaction).has_tree(tree)) return key;
    const bool existed = TRY(has_logical_key(view, tree, *key));
    if (existed != TRY(has_logical_key(later_view, tree, *key))) {
      // A speculative view can have a compaction's write of the entry without that of the marker.
      if (later_view.is_speculative()) return later_view.request_restart();
      return key;
    }
    range.begin = get_next_key(*key);
  }
  return std::nullopt;
}

}  // namespace

bool KeyRead::has_same_leaves(ReadView& later_view) const {
  return !leaves.empty() &&
         std::ranges::all_of(leaves, [&](PageRead leaf) { return later_view.has_version(leaf); });
}

Result<std::optional<std::string>> KeyRead::find_changed_key(ReadView& view, ReadView& later_view,
                                                             Transaction& transaction) const {
  if (kind == Kind::kRange) return find_change_in_range(view, later_view, transaction, tree, range);
  const std::string& key = range.begin;
  const ReadView::PointRead first_read(view, key);
  const ReadView::PointRead later_read(later_view, key);
  const ReadView::KeyUse key_use(later_view, tree, key);
  const EntryPosition after = TRY(find_position(later_view, tree, key));
  // An insertion found key absent, so its old leaf, which may need a fetch, is not read again.
  if (is_written && kind == Kind::kPresence && !after.has_key(key)) return std::nullopt;
  const EntryPosition before = TRY(find_position(view, tree, key));
  const bool existed = before.has_key(key);
  if (existed != after.has_key(key)) return key;
  if (existed && is_key_check() &&
      after.page.image->get_stamp(after.index)
          .is_key_locked_since(before.page.image->get_stamp(before.index))) {
    return key;
  }
  if (existed && on_leaf_conflict == LeafConflict::kCompareStamp &&
      has_conflicting_use(before.page.image->get_stamp(before.index),
                          after.page.image->get_stamp(after.index), mode)) {
    return key;
  }
  if (existed && kind != Kind::kPresence &&
      before.page.image->get_value(before.index) != after.page.image->get_value(after.index)) {
    return key;
  }
  return std::nullopt;
}

Result<std::optional<std::string>> KeyRead::find_missed_key(ReadView& view, ReadView& later_view,
                                                            Transaction& transaction,
                                                            const TreeKeySet& exempt_keys) const {
  KeyRead remainder{.tree = tree, .kind = kind, .range = range};
  while (auto key = TRY(remainder.find_changed_key(view, later_view, transaction))) {
    if (get_sharded_trees(transaction).has_tree(tree)) {
      if (TRY(has_logical_key(later_view, tree, *key))) return key;
    } else if (!exempt_keys.contains({tree, *key})) {
      const PageRef leaf = TRY(find_position(later_view, tree, *key)).page.image;
      const std::optional<std::string_view> value = find_value(*leaf, *key);
      if (value && (!filter || (*filter)(*key, *value))) return key;
    }
    if (kind != Kind::kRange) break;
    remainder.range.begin = get_next_key(*key);
  }
  return std::nullopt;
}

Result<void> KeyRead::repeat_in(Transaction& target) const {
  if (kind != Kind::kRange) {
    TRY(target.contains(tree, range.begin, mode));
    return {};
  }
  const std::unique_ptr<Cursor> cursor = target.scan(tree, range, ScanDirection::kForward, mode);
  while (TRY(cursor->advance())) {
  }
  return {};
}

TreeKeySet list_untracked_keys(std::span<const KeyRead> reads) {
  TreeKeySet keys;
  for (const KeyRead& read : reads) {
    if (read.is_untracked_key()) keys.emplace(read.tree, read.range.begin);
  }
  return keys;
}

}  // namespace quorate
