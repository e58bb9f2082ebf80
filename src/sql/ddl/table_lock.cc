#include "sql/ddl/table_lock.h"

#include <absl/functional/function_ref.h>

namespace quorate {
namespace {

// Calls visit, until it returns false, with each key of tree at which the transactions differ.
// Returns whether visit has returned false.
Result<bool> visit_changed_keys(Transaction& transaction, Transaction& later_transaction,
                                TreeId tree,
                                absl::FunctionRef<Result<bool>(std::string_view)> visit) {
  const auto own = transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kUntracked);
  const auto later = later_transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
  bool has_own_row = TRY(own->advance());
  bool has_later_row = TRY(later->advance());
  while (has_own_row || has_later_row) {
    // Negative if only transaction has the next key, and positive if only later_transaction has.
    int order = has_own_row ? -1 : 1;
    if (has_own_row && has_later_row) order = own->get_key().compare(later->get_key());
    const bool is_changed = order != 0 || own->get_value() != later->get_value();
    if (is_changed && !TRY(visit((order <= 0 ? own : later)->get_key()))) return true;
    if (order <= 0) has_own_row = TRY(own->advance());
    if (order >= 0) has_later_row = TRY(later->advance());
  }
  return false;
}

}  // namespace

Result<void> lock_all_rows(Transaction& transaction, TreeId tree) {
  const auto cursor = transaction.scan(tree, {}, ScanDirection::kForward, ReadMode::kExclusive);
  while (TRY(cursor->advance())) {
  }
  return {};
}

// A row that transaction has written differs too, but its lock adds no conflict.
Result<void> lock_changed_rows(Transaction& transaction, Transaction& later_transaction,
                               TreeId tree, bool has_own_writes) {
  const auto lock_row = [&](std::string_view key) -> Result<bool> {
    TRY(transaction.get(tree, key, ReadMode::kExclusive));
    return has_own_writes;
  };
  TRY(visit_changed_keys(transaction, later_transaction, tree, lock_row));
  return {};
}

Result<bool> has_changed_rows(Transaction& transaction, Transaction& later_transaction,
                              TreeId tree) {
  return visit_changed_keys(transaction, later_transaction, tree,
                            [](std::string_view) -> Result<bool> { return false; });
}

}  // namespace quorate
