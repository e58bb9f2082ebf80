#include "sql/ddl/table_lock.h"

namespace quorate {

Result<void> lock_all_rows(Transaction& transaction, TreeId tree) {
  const auto cursor = transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kExclusive);
  while (TRY(cursor->advance())) {
  }
  return {};
}

// A row that transaction has written differs too, but its lock adds no conflict.
Result<void> lock_changed_rows(Transaction& transaction, Transaction& later_transaction,
                               TreeId tree) {
  const auto own = transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kUntracked);
  const auto later = later_transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
  bool has_own_row = TRY(own->advance());
  bool has_later_row = TRY(later->advance());
  while (has_own_row || has_later_row) {
    // Negative if only transaction has the next key, and positive if only later_transaction has.
    int order = has_own_row ? -1 : 1;
    if (has_own_row && has_later_row) order = own->get_key().compare(later->get_key());
    if (order != 0 || own->get_value() != later->get_value()) {
      TRY(transaction.get(tree, (order <= 0 ? own : later)->get_key(), ReadMode::kExclusive));
    }
    if (order <= 0) has_own_row = TRY(own->advance());
    if (order >= 0) has_later_row = TRY(later->advance());
  }
  return {};
}

}  // namespace quorate
