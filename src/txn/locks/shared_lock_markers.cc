#include "txn/locks/shared_lock_markers.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "txn/internal_trees.h"
#include "txn/runner.h"

namespace quorate {
namespace {

TreeKey locate_shared_lock_marker(TreeId tree) {
  std::string key = encode(tree);
  return {TreeId{static_cast<std::uint64_t>(kFirstSharedLockTree) +
                 compute_checksum(key) % kSharedLockTreeCount},
          std::move(key)};
}

Result<bool> has_marker(ReadView& view, TreeId tree) {
  const TreeKey marker = locate_shared_lock_marker(tree);
  return TRY(find_position(view, marker.tree, marker.key)).has_key(marker.key);
}

Result<void> set_marker(PageTransaction& transaction, TreeId tree) {
  if (transaction.has_allocated(tree) || TRY(has_marker(transaction.get_view(), tree))) return {};
  const TreeKey marker = locate_shared_lock_marker(tree);
  return transaction.put(marker.tree, marker.key, "");
}

}  // namespace

void SharedLockMarkers::record_lock(TreeId tree, RowLockKind kind) {
  if (kind != RowLockKind::kShare) return;
  if (std::ranges::count(locked_trees_, tree) == 0) locked_trees_.push_back(tree);
}

void SharedLockMarkers::record_write(TreeId tree) {
  if (std::ranges::count(written_trees_, tree) == 0) written_trees_.push_back(tree);
}

Result<bool> SharedLockMarkers::has_marked_write(ReadView& view) {
  for (; unmarked_count_ < written_trees_.size(); ++unmarked_count_) {
    if (TRY(has_marker(view, written_trees_[unmarked_count_]))) return true;
  }
  return false;
}

Result<bool> SharedLockMarkers::has_unmarked_lock(PageTransaction& target) const {
  for (const TreeId tree : locked_trees_) {
    if (!target.has_allocated(tree) && !TRY(has_marker(target.get_view(), tree))) return true;
  }
  return false;
}

Result<bool> SharedLockMarkers::add_to_attempt(PageTransaction& target) {
  for (const TreeId tree : std::span(written_trees_).first(required_count_)) {
    const TreeKey marker = locate_shared_lock_marker(tree);
    if (TRY(target.contains(marker.tree, marker.key, ReadMode::kValidated))) return false;
  }
  for (const TreeId tree : locked_trees_) {
    TRY(set_marker(target, tree));
  }
  return true;
}

Result<void> SharedLockMarkers::commit_markers(TransactionServices& services,
                                               PageTransaction& target, bool may_fail_target) {
  for (const TreeId tree : std::exchange(locked_trees_, {})) {
    if (target.has_allocated(tree) || TRY(has_marker(target.get_view(), tree))) continue;
    // The separate transaction would fail the validation of target.
    if (!may_fail_target &&
        std::ranges::count(std::span(written_trees_).first(required_count_), tree) > 0) {
      locked_trees_.push_back(tree);
      continue;
    }
    TRY(Runner(services).run_prerequisite(
        [&](PageTransaction& transaction) { return set_marker(transaction, tree); }));
  }
  return {};
}

Result<void> erase_shared_lock_marker(Transaction& transaction, TreeId tree) {
  const TreeKey marker = locate_shared_lock_marker(tree);
  TRY(transaction.erase(marker.tree, marker.key));
  return {};
}

}  // namespace quorate
