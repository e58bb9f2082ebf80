#include "txn/locks/shared_lock_markers.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "txn/internal_trees.h"
#include "txn/runner.h"

namespace quorate {
namespace {

using MarkerId = SharedLockMarkers::MarkerId;
using RowKind = SharedLockMarkers::RowKind;

TreeKey locate_shared_lock_marker(MarkerId id) {
  const std::string key = encode(id.first);
  return {TreeId{static_cast<std::uint64_t>(kFirstSharedLockTree) +
                 compute_checksum(key) % kSharedLockTreeCount},
          id.second == RowKind::kNew ? key + 'n' : key};
}

TreeKey locate_outdated_read_record(MarkerId id) {
  TreeKey record = locate_shared_lock_marker(id);
  record.key += 'o';
  return record;
}

Result<bool> has_entry(ReadView& view, const TreeKey& entry) {
  return TRY(find_position(view, entry.tree, entry.key)).has_key(entry.key);
}

Result<bool> has_marker(ReadView& view, MarkerId id) {
  return has_entry(view, locate_shared_lock_marker(id));
}

Result<bool> lacks_marker(PageTransaction& transaction, MarkerId id) {
  return !transaction.has_allocated(id.first) && !TRY(has_marker(transaction.get_view(), id));
}

Result<void> set_marker(PageTransaction& transaction, MarkerId id) {
  if (!TRY(lacks_marker(transaction, id))) return {};
  const TreeKey marker = locate_shared_lock_marker(id);
  return transaction.put(marker.tree, marker.key, "");
}

}  // namespace

void SharedLockMarkers::record_lock(TreeId tree, RowLockKind kind) {
  using enum RowLockKind;
  if (kind != kShare && kind != kUpdate && kind != kExplicitInsert) return;
  const MarkerId id(tree, kind == kExplicitInsert ? RowKind::kNew : RowKind::kExisting);
  auto* lock = std::ranges::find(locks_, id, &Lock::marker);
  if (lock == locks_.end()) lock = &locks_.emplace_back(Lock{id});
  lock->savepoint_count = savepoint_count_;
  if (kind == kShare) lock->state = std::max(lock->state, Lock::State::kNeedsMarker);
}

void SharedLockMarkers::record_write(TreeId tree, RowKind kind) {
  if (std::ranges::count(writes_, MarkerId(tree, kind)) == 0) writes_.emplace_back(tree, kind);
}

void SharedLockMarkers::create_savepoint(SavepointId savepoint) {
  const auto index = static_cast<std::size_t>(savepoint);
  for (Lock& lock : locks_) {
    lock.savepoint_count = std::min(lock.savepoint_count, index);
  }
  savepoint_count_ = index + 1;
}

void SharedLockMarkers::roll_back_to(std::optional<SavepointId> savepoint) {
  for (Lock& lock : locks_) {
    if (!savepoint || static_cast<std::size_t>(*savepoint) < lock.savepoint_count)
      lock.state = std::max(lock.state, Lock::State::kNeedsMarker);
  }
}

Result<bool> SharedLockMarkers::has_marked_write(ReadView& view) {
  for (; unmarked_count_ < writes_.size(); ++unmarked_count_) {
    if (TRY(has_marker(view, writes_[unmarked_count_]))) return true;
  }
  return false;
}

Result<bool> SharedLockMarkers::lacks_outdated_read_record(PageTransaction& target) {
  for (const MarkerId& id : std::span(writes_).first(required_count_)) {
    if (!TRY(has_entry(target.get_view(), locate_outdated_read_record(id)))) return true;
  }
  return false;
}

Result<void> SharedLockMarkers::add_outdated_read_records(PageTransaction& target) {
  for (const MarkerId& id : std::span(writes_).first(required_count_)) {
    const TreeKey record = locate_outdated_read_record(id);
    if (!TRY(has_entry(target.get_view(), record))) TRY(target.put(record.tree, record.key, ""));
  }
  return {};
}

Result<bool> SharedLockMarkers::has_unmarked_lock(PageTransaction& target) {
  for (Lock& lock : locks_) {
    if (lock.state != Lock::State::kNeedsMarker) continue;
    if (TRY(lacks_marker(target, lock.marker))) return true;
    lock.state = Lock::State::kHasMarker;
  }
  return false;
}

Result<bool> SharedLockMarkers::add_to_attempt(PageTransaction& target) {
  for (const MarkerId& id : std::span(writes_).first(required_count_)) {
    const TreeKey marker = locate_shared_lock_marker(id);
    if (TRY(target.contains(marker.tree, marker.key, ReadMode::kValidated))) return false;
  }
  for (const Lock& lock : locks_) {
    if (lock.state == Lock::State::kNeedsMarker) TRY(set_marker(target, lock.marker));
  }
  return true;
}

Result<bool> SharedLockMarkers::commit_markers(TransactionServices& services,
                                               PageTransaction& target, bool may_fail_target) {
  bool is_late = false;
  for (Lock& lock : locks_) {
    if (lock.state != Lock::State::kNeedsMarker) continue;
    if (TRY(lacks_marker(target, lock.marker))) {
      // The separate transaction would fail the validation of target.
      if (!may_fail_target &&
          std::ranges::count(std::span(writes_).first(required_count_), lock.marker) > 0) {
        continue;
      }
      TRY(Runner(services).run_prerequisite([&](PageTransaction& transaction) -> Result<void> {
        const TreeKey record = locate_outdated_read_record(lock.marker);
        is_late |= TRY(transaction.contains(record.tree, record.key, ReadMode::kValidated));
        return set_marker(transaction, lock.marker);
      }));
    }
    lock.state = Lock::State::kHasMarker;
  }
  return is_late;
}

Result<void> erase_shared_lock_marker(Transaction& transaction, TreeId tree) {
  for (const RowKind kind : {RowKind::kExisting, RowKind::kNew}) {
    for (const TreeKey& entry :
         {locate_shared_lock_marker({tree, kind}), locate_outdated_read_record({tree, kind})}) {
      TRY(transaction.erase(entry.tree, entry.key));
    }
  }
  return {};
}

}  // namespace quorate
