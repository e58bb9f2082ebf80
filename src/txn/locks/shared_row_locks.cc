#include "txn/locks/shared_row_locks.h"

#include "btree/search.h"
#include "txn/locks/lock_table.h"

namespace quorate {
namespace {

// Returns how many versions between two leaves have only shared locks, or 0 if a row has changed.
PageVersion count_shared_versions(const Page& before, const Page& after) {
  if (before.get_entry_count() != after.get_entry_count()) return 0;
  PageVersion version_count = 0;
  for (std::size_t index = 0; index < before.get_entry_count(); ++index) {
    if (before.get_key(index) != after.get_key(index)) return 0;
    if (before.get_encoded_stamp(index) == after.get_encoded_stamp(index)) continue;
    const EntryStamp earlier = before.get_stamp(index);
    const EntryStamp later = after.get_stamp(index);
    if (later.is_exclusively_locked_since(earlier)) return 0;
    version_count += later.shared_leaf_version_count - earlier.shared_leaf_version_count;
  }
  return version_count;
}

}  // namespace

Result<std::vector<SharedRowLock>> select_named_rows(Writer& writer, ClientFiber& fiber,
                                                     std::vector<SharedRowLock> locks) {
  std::vector<SharedRowLock> selected_locks;
  if (locks.empty()) return selected_locks;
  TRY(fiber.synchronize());
  ReadView view(writer.get_reader(), fiber, Visibility::kCommitted, TRY(fiber.open_snapshot()));
  for (SharedRowLock& lock : locks) {
    fiber.yield_if_due();
    if (TRY(has_lock_request(view, make_row_lock_name(lock.relation_id, lock.key),
                             [](TreeId, const PageHandle&) {}))) {
      selected_locks.push_back(std::move(lock));
    }
  }
  return selected_locks;
}

bool has_conflicting_use(const EntryStamp& earlier, const EntryStamp& later, ReadMode lock_mode) {
  return later.is_exclusively_locked_since(earlier) ||
         (lock_mode == ReadMode::kExclusive &&
          later.shared_lock_count != earlier.shared_lock_count);
}

Result<bool> has_only_compatible_locks(ReadView& view, ReadView& new_view, const KeyRead& read,
                                       PageRead leaf) {
  const PageRef before = TRY(view.read_page(leaf.page)).image;
  const PageHandle after = TRY(new_view.read_page(leaf.page));
  if (leaf.version + count_shared_versions(*before, *after.image) != after.version) return false;
  if (read.kind == KeyRead::Kind::kRange) return read.mode != ReadMode::kExclusive;
  const std::optional<EntryStamp> earlier = find_stamp(*before, read.range.begin);
  const std::optional<EntryStamp> later = find_stamp(*after.image, read.range.begin);
  return earlier && later ? !has_conflicting_use(*earlier, *later, read.mode) : earlier == later;
}

Result<void> advance_past_shared_locks(Writer& writer, ClientFiber& fiber, ReadView& view,
                                       WriteSet& write_set) {
  std::optional<ReadView> new_view;
  for (PageAccess& access : write_set.pages) {
    if (access.is_private ||
        writer.get_reader().find_newest_version(access.page) <= access.base_version)
      continue;
    // Each return leaves a conflict, so the other leaves do not matter.
    if (access.kind != RecordKind::kRead) return {};
    const Result<PageHandle> before = view.read_page(access.page);
    if (!before || before->version != access.base_version || !before->image->is_leaf()) return {};
    if (!new_view)
      new_view.emplace(writer.get_reader(), fiber, Visibility::kCommitted,
                       TRY(fiber.open_snapshot()));
    const PageHandle after = TRY(new_view->read_page(access.page));
    if (!after.image->is_leaf() ||
        before->version + count_shared_versions(*before->image, *after.image) != after.version) {
      return {};
    }
    access.base_version = after.version;
  }
  return {};
}

}  // namespace quorate
