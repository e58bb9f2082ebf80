#pragma once

#include "txn/row_transaction.h"

namespace quorate {

// Repeats the writes of an interactive transaction on newer pages, if what it depends on is
// unchanged there (W11). No SQL is executed.
class RowPlacer {
 public:
  // first_attempt has the pages that transaction wrote at its snapshot.
  RowPlacer(const Writer& writer, RowTransaction& transaction, const WriteSet& first_attempt)
      : writer_(writer),
        transaction_(transaction),
        view_(transaction.get_pages().get_view()),
        first_attempt_(first_attempt) {}

  // The body of a one-shot transaction. Fails with kSerializationFailure after a conflict.
  Result<void> place_rows(PageTransaction& target);

  // Returns what made the last place_rows fail, if that was a conflict.
  [[nodiscard]] const std::optional<AbortReason>& get_conflict() const { return conflict_; }
  [[nodiscard]] TreeId get_conflicting_tree() const { return conflicting_tree_; }

 private:
  Result<void> check_schema(TreeId tree);
  Result<void> check_written_leaf(const PageAccess& access, ReadView& new_view);
  Result<bool> is_only_restructured(const PageAccess& access, ReadView& new_view);
  Result<void> confirm_plain_reads(PageTransaction& target);
  // Returns the key at which read has another result in target. Otherwise repeats it there.
  Result<std::optional<std::string>> repeat_read(const KeyRead& read, PageTransaction& target);
  Failure record_conflict(TreeId tree, PageId page);

  const Writer& writer_;
  RowTransaction& transaction_;
  ReadView& view_;
  const WriteSet& first_attempt_;
  std::optional<AbortReason> conflict_;
  TreeId conflicting_tree_ = PageId::kNone;
};

}  // namespace quorate
