#pragma once

// A shared row lock only validates its leaf, so it can commit while another transaction holds the
// row exclusively, and then counts as the earlier of the two. That is wrong if the exclusive holder
// has read the clock or an uncached sequence under its lock, because the shared holder may have
// read a later value.
//
// So before such a read, the exclusive holder makes sure that each of its rows has an armed
// *guard*: a committed entry with a unique value. The commit of a shared lock disarms the guards of
// its row, and the exclusive holder commits only if its guards are unchanged (W14). A guard stays
// armed after its holder has ended, so only alternating shared and exclusive holders write it. See
// journal/bugs/shared-lock-passes-open-update.md.
//
// That order is also wrong if a protected read of the exclusive holder has missed a commit (Q4),
// which the shared holder may have seen. For that case each row has a *turn guard* too, which only
// the shared locks without row turns disarm.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "txn/transaction.h"

namespace quorate {

class ClientFiber;
class PageTransaction;
class ReadView;
struct TransactionServices;

// A row, or a referenced key, of one tree.
struct GuardedRow {
  // The hash that stands for all rows of the tree.
  static constexpr std::uint64_t kAllRows = 0;

  TreeId tree = PageId::kNone;
  bool is_key = false;
  bool is_turn_guard = false;
  std::uint64_t hash = kAllRows;

  auto operator<=>(const GuardedRow&) const = default;
};

// The row locks of one execution, and the guards that it depends on.
class LockGuards {
 public:
  LockGuards(TransactionServices& services, ClientFiber& fiber)
      : services_(services), fiber_(fiber) {}

  void record_lock(TreeId tree, std::string_view key, RowLockKind kind);
  // Call after a rollback to a savepoint. A released lock no longer conflicts with another
  // exclusive holder, so each one that has needed a guard then counts as a shared lock too.
  void handle_rollback();

  // Arms a guard for each exclusive lock so far. pages is the execution. Returns whether there was
  // a new lock. Can suspend. A failure is reported by the functions that precede the commit.
  bool arm_guards(PageTransaction& pages);

  // Arms a turn guard for each exclusive lock so far. Call before a protected read. Can suspend.
  Result<void> arm_turn_guards(PageTransaction& pages);
  // Returns whether require_turn_guards would add a guard.
  [[nodiscard]] bool has_optional_turn_guards() const { return !optional_values_.empty(); }
  // Makes the commit validate the turn guards so far. Call when a protected read is outdated.
  void require_turn_guards() { expected_values_.merge(std::exchange(optional_values_, {})); }

  [[nodiscard]] bool has_guards() const { return !expected_values_.empty(); }
  // Returns whether arm_guards has found a guard that the view of the execution lacks.
  [[nodiscard]] bool has_newer_guard() const { return arming_count_ > 0; }

  // Makes the attempt of target validate the armed guards, and disarm those of the shared locks.
  // Returns the leaf of a guard that has changed instead, with its tree.
  Result<std::optional<std::pair<TreeId, PageId>>> add_to_attempt(PageTransaction& target);

  // The same for a target whose snapshot is too old for the leaves of the guards. A separate
  // transaction disarms, and the attempt of target loses on the leaf of a guard that has changed.
  Result<void> add_to_outdated_attempt(PageTransaction& target);

 private:
  // A bounded list. The rows of a tree that has many are replaced by kAllRows.
  class RowList {
   public:
    void add_row(const GuardedRow& row);
    // Sorts the rows and removes duplicates.
    std::span<const GuardedRow> compact_rows();
    [[nodiscard]] bool is_empty() const { return rows_.empty(); }

   private:
    absl::InlinedVector<GuardedRow, 4> rows_;
    std::size_t compacted_count_ = 0;
  };

  // A tree of guards, and a key in it.
  using Guard = std::pair<TreeId, std::string>;
  using GuardValues = absl::btree_map<Guard, std::string>;

  Result<void> arm_rows(PageTransaction& pages, std::span<const GuardedRow> rows);
  // The guards of a row are added to optional_values_ if it is_turn_guard, or else
  // expected_values_.
  GuardValues& get_values(const GuardedRow& row) {
    return row.is_turn_guard ? optional_values_ : expected_values_;
  }
  Result<bool> adopt_guard(ReadView& view, const GuardedRow& row);
  Result<void> commit_guards(std::span<const GuardedRow> rows);
  // Returns whether the execution, which pages belongs to, has the turn of each shared lock.
  [[nodiscard]] bool has_row_turns(const PageTransaction& pages) const;
  // If renewed_values is set, an unchanged guard of this execution gets a new value instead.
  Result<void> disarm_guards(PageTransaction& target, bool includes_turn_guards,
                             GuardValues* renewed_values);
  Result<void> disarm_row(PageTransaction& target, const GuardedRow& row,
                          GuardValues* renewed_values);
  Result<void> disarm_guard(PageTransaction& target, const Guard& guard,
                            GuardValues* renewed_values);
  // Requires the writer's lock.
  std::string make_unique_value();

  TransactionServices& services_;
  ClientFiber& fiber_;
  RowList shared_rows_;
  // The exclusive locks since the last arm_guards, and some of those before it.
  RowList unguarded_rows_;
  absl::btree_set<GuardedRow> guarded_rows_;
  // Those that arm_guards has covered since the last rollback. Row turns make that needless.
  RowList armed_rows_;
  // The exclusive locks since the last arm_turn_guards.
  RowList turn_rows_;
  GuardValues expected_values_;
  GuardValues optional_values_;
  std::size_t arming_count_ = 0;
  bool depends_on_order_ = false;
  std::optional<Error> failure_;
};

[[nodiscard]] bool is_lock_guard_tree(TreeId tree);

// Erases the guards of a tree that has been dropped.
Result<void> erase_lock_guards(Transaction& transaction, TreeId tree);

}  // namespace quorate
