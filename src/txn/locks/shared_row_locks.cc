#include "txn/locks/shared_row_locks.h"

#include <algorithm>

#include "btree/search.h"
#include "txn/locks/lock_table.h"

namespace quorate {
namespace {

bool has_same_values(const Page& left, const Page& right) {
  if (left.get_entry_count() != right.get_entry_count()) return false;
  for (std::size_t index = 0; index < left.get_entry_count(); ++index) {
    if (left.get_value(index) != right.get_value(index)) return false;
  }
  return true;
}

}  // namespace

Result<std::vector<SharedRowLock>> select_named_rows(Writer& writer, ClientFiber& fiber,
                                                     std::vector<SharedRowLock> locks) {
  std::vector<SharedRowLock> selected_locks;
  if (locks.empty()) return selected_locks;
  const MonitorScope scope = writer.acquire_lock();
  TRY(fiber.synchronize());
  TRY(fiber.wait_until_available());
  ReadView view(writer, fiber, Visibility::kCommitted);
  for (SharedRowLock& lock : locks) {
    fiber.yield_if_due();
    if (TRY(has_lock_request(view, make_row_lock_name(lock.relation_id, lock.key),
                             [](TreeId, const PageHandle&) {}))) {
      selected_locks.push_back(std::move(lock));
    }
  }
  return selected_locks;
}

Result<bool> has_only_compatible_locks(TransactionServices& services, ReadView& view,
                                       ReadView& new_view, const KeyRead& read, PageRead leaf) {
  const PageRef before = TRY(view.read_page(leaf.page)).image;
  const PageHandle after = TRY(new_view.read_page(leaf.page));
  if (!has_same_values(*before, *after.image)) return false;
  std::optional<std::size_t> excluded_index;
  if (read.mode == ReadMode::kExclusive) {
    if (read.kind == KeyRead::Kind::kRange) return false;
    if (find_value(*before, read.range.begin))
      excluded_index = before->find_lower_bound(read.range.begin);
  }
  const MonitorScope lock = services.writer.acquire_lock();
  const auto is_compatible = [&](std::string_view redo) {
    return has_only_shared_locks(redo, excluded_index);
  };
  if (services.redo_history.matches_all_redo(leaf.page, leaf.version, after.version, is_compatible))
    return true;
  // A speculation has no redo.
  if (new_view.is_speculative()) return new_view.request_restart();
  return false;
}

}  // namespace quorate
