#include "txn/waiting/protected_reads.h"

#include "base/probe.h"
#include "btree/search.h"
#include "txn/pages/page_transaction.h"
#include "txn/rows/key_read.h"

namespace quorate {
namespace {

bool has_undecided_optimistic_write(const PageEntry& entry) {
  return std::ranges::any_of(entry.get_undecided_accesses(), [](const UndecidedAccess& access) {
    return access.is_write && !access.attempt->has_row_turns && !access.attempt->is_no_op;
  });
}

}  // namespace

void declare_no_row_changes(Transaction& transaction) {
  if (auto* const pages = dynamic_cast<PageTransaction*>(&transaction)) pages->declare_row_turns();
}

Result<std::optional<PageId>> find_optimistic_change(Writer& writer, const KeyRead& read,
                                                     ReadView& view, ReadView& later_view,
                                                     Transaction& transaction) {
  const std::uint64_t applied_count = view.get_start_state().applied_count;
  const auto may_have_optimistic_write = [&] {
    return !later_view.get_predecessors().empty() ||
           writer.get_optimistic_writes().has_write_since(applied_count);
  };
  if ((!later_view.sees_undecided_leaves() && !may_have_optimistic_write()) ||
      read.has_same_leaves(later_view)) {
    return std::nullopt;
  }
  KeyRead remainder{.tree = read.tree, .kind = read.kind, .range = read.range};
  remainder.filter = read.filter;
  while (const std::optional<std::string> key =
             TRY(read.mode == ReadMode::kSkipping
                     ? remainder.find_missed_key(view, later_view, transaction, /*exempt_keys=*/{})
                     : remainder.find_changed_key(view, later_view, transaction))) {
    const PageId leaf = TRY(find_position(later_view, read.tree, *key)).page.id;
    if (may_have_optimistic_write()) {
      const MonitorScope lock = writer.acquire_lock();
      if (writer.get_optimistic_writes().has_write_since(leaf, applied_count)) return leaf;
      if (!later_view.get_predecessors().empty()) {
        // Only the log entry shows whether the author of a speculation had the turns.
        if (later_view.is_speculative()) return later_view.request_restart();
        // An undecided attempt may have moved the entry from another page that it writes.
        for (const Predecessor& predecessor : later_view.get_predecessors()) {
          for (const PageAccess& access : predecessor.attempt->pages) {
            if (access.kind == RecordKind::kWrite &&
                (access.page == leaf || may_move_entries(access.redo)) &&
                (writer.get_reader().visit_page(access.page, has_undecided_optimistic_write) ||
                 writer.get_optimistic_writes().has_write_since(access.page, applied_count))) {
              return leaf;
            }
          }
        }
      }
    }
    PROBE("row_turns.changed_protected_read");
    if (read.kind != KeyRead::Kind::kRange) break;
    remainder.range.begin = get_next_key(*key);
  }
  return std::nullopt;
}

}  // namespace quorate
