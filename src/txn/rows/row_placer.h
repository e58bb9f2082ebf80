#pragma once

#include "txn/pages/held_leaves.h"
#include "txn/rows/row_transaction.h"

namespace quorate {

// Turns the buffered writes of a transaction into page redo on the newest pages, if what it depends
// on is unchanged there (W11). No SQL is executed.
class RowPlacer {
 public:
  struct Conflict {
    AbortReason reason;
    TreeId tree = PageId::kNone;
    // The read that has lost, if it is a search or a row with a named lock.
    const KeyRead* queue_read = nullptr;
  };

  RowPlacer(TransactionServices& services, RowTransaction& transaction)
      : RowPlacer(services, transaction, transaction.get_writes().list_last_writes()) {}

  // Returns the trees that need a turn page. Requires load_leaves.
  [[nodiscard]] std::span<const TreeId> get_bulk_trees() const { return bulk_trees_; }

  // Returns whether place_rows does not yield, so that it can follow the undecided attempts.
  [[nodiscard]] bool is_atomic() const;

  // Loads the leaves that the writes go to, because a cache miss would restart place_rows.
  Result<void> load_leaves();

  // Fails with kSerializationFailure if another writer holds a vote on a table leaf that the
  // transaction writes. That saves the vote round that it would lose.
  Result<void> check_expected_versions();

  // The body of a one-shot transaction. Fails with kSerializationFailure after a conflict.
  Result<void> place_rows(PageTransaction& target);

  // Checks whether the transaction can continue at the later, committed snapshot of target. After
  // kMoved, its locks and writes name the leaves of that snapshot, and it must do so. After
  // kConflict, it has a lost read.
  static Result<RowTransaction::MoveOutcome> try_move_reads(TransactionServices& services,
                                                            RowTransaction& transaction,
                                                            PageTransaction& target) {
    return RowPlacer(services, transaction, /*writes=*/{}).try_move_reads(target);
  }

  // For a transaction that has failed without a placement: records a conflict on a leaf of
  // list_checked_leaves that has a newer version, if there is one.
  void record_first_changed_leaf();

  // Sets the result of get_conflict.
  Failure record_conflict(TreeId tree, PageId page, const KeyRead* queue_read = nullptr);

  // Returns what made the last place_rows fail, if that was a conflict.
  [[nodiscard]] const std::optional<Conflict>& get_conflict() const { return conflict_; }

  // Returns the leaves on which the transaction can lose, without their contents. Requires a
  // conflict.
  [[nodiscard]] WriteSet list_checked_leaves() const;

  // Records each leaf that a concurrent transaction has written too.
  void report_lost_leaves();

 private:
  RowPlacer(TransactionServices& services, RowTransaction& transaction,
            std::vector<const RowBuffer::Write*> writes)
      : services_(services),
        writer_(services.writer),
        transaction_(transaction),
        view_(transaction.get_pages().get_view()),
        writes_(std::move(writes)) {}

  Result<RowTransaction::MoveOutcome> try_move_reads(PageTransaction& target);
  [[nodiscard]] bool has_unchecked_leaf(ReadView& new_view) const;
  void record_reads(Rebaser& rebaser) const;
  Result<void> check_reads(PageTransaction& target, bool requires_same_reads);
  Result<void> check_searches(PageTransaction& target, bool checks_all);
  Result<void> check_protected_read(const KeyRead& read, PageTransaction& target);
  Result<void> check_schema(TreeId tree);
  Result<void> check_leaves(const KeyRead& read, ReadView& new_view);
  Result<void> check_stamp(const KeyRead& read, PageTransaction& target);
  Result<void> move_generated_key(const KeyRead& read, PageTransaction& target);
  Result<void> check_absent_key(const RowBuffer::Write& write, ReadView& new_view);
  Result<void> check_keys(const KeyRead& read, PageTransaction& target);
  Result<void> confirm_snapshot_reads(PageTransaction& target);
  Result<std::optional<std::string>> find_changed_key(const KeyRead& read, PageTransaction& target);
  Failure record_conflict(AbortCause cause);

  TransactionServices& services_;
  const Writer& writer_;
  RowTransaction& transaction_;
  ReadView& view_;
  // Ordered by tree and key.
  std::vector<const RowBuffer::Write*> writes_;
  std::vector<TreeId> bulk_trees_;
  HeldLeaves held_leaves_{services_.writer.get_reader()};
  std::optional<Conflict> conflict_;
  // The current placement has the schema version of the transaction, which saves taking the lock.
  bool has_same_schema_ = false;
  // The target validates or locks the leaves of the reads that are checked.
  bool repeats_reads_ = true;
  // The last leaf of the current placement that was found to be only split or merged.
  PageId restructured_leaf_ = PageId::kNone;
};

}  // namespace quorate
