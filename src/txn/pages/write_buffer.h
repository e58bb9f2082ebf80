#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "txn/shortcut_set.h"
#include "txn/transaction.h"
#include "writer/write_set.h"

namespace quorate {

// A version of a leaf that a transaction has read.
struct LeafRead {
  TreeId tree = PageId::kNone;
  PageId page = PageId::kNone;
  PageVersion version = 0;
  PageId right_sibling = PageId::kNone;
};

// A transaction's private copies of the pages that it writes, the versions that it must validate,
// and its savepoints.
class WriteBuffer {
 public:
  // Returns nullptr unless the transaction has written or validated page.
  [[nodiscard]] const PageAccess* find_access(PageId page) const;
  [[nodiscard]] bool is_empty() const { return pages_.empty() && altered_trees_.empty(); }
  // Includes the copies kept for savepoints.
  [[nodiscard]] std::size_t get_page_count() const { return pages_.size() + undo_log_.size(); }

  // Each takes the version that the transaction sees, and returns whether the page was absent.
  bool validate_page(const LeafRead& read);
  bool add_to_write_set(TreeId tree, const PageHandle& handle, bool is_private);

  // Each requires a preceding add_to_write_set with no savepoint in between.
  PageEditor edit_page(PageId page);
  // Declares that this add_to_write_set was for a shared lock.
  void record_shared_lock(PageId page) { --pages_.at(page).exclusive_use_count; }

  // A split is also a shortcut, until it is rolled back.
  void add_split(Separator separator);
  void add_shortcut(Separator separator) { shortcuts_.insert(std::move(separator)); }
  void forget_committed_shortcuts() { shortcuts_ = {splits_.begin(), splits_.end()}; }
  [[nodiscard]] const Separator* find_shortcut(TreeId tree, std::uint8_t level,
                                               std::string_view key) const;
  [[nodiscard]] const std::vector<Separator>& get_splits() const { return splits_; }

  void mark_schema_change(TreeId tree) { altered_trees_.push_back(tree); }

  SavepointId create_savepoint();
  void roll_back_to(SavepointId savepoint);
  void release_savepoint(SavepointId savepoint);
  // Like a rollback to the start of the transaction, which also removes the savepoints.
  void discard_writes();

  // If nothing has been written since the last savepoints, runs action as if it preceded them.
  Result<void> run_before_empty_savepoints(absl::FunctionRef<Result<void>()> action);

  // Increases with each savepoint and rollback.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }
  // A rollback undoes all writes from this generation on, or none of them.
  [[nodiscard]] std::uint64_t get_savepoint_generation() const {
    return savepoints_.empty() ? first_generation_ : savepoints_.back().generation;
  }

  // Returns the private pages that have been written again since their spill, in page order.
  std::vector<PageId> list_spilled_pages();

  // Removes the written pages for which is_selected holds and returns them ready to commit.
  std::vector<PageAccess> take_pages(absl::FunctionRef<bool(PageId)> is_selected);

  // Moves everything into write_set.
  void move_into(WriteSet& write_set);

 private:
  struct BufferedPage {
    PageAccess access;
    // The redo is incomplete, because a page image is smaller.
    bool needs_image = false;
    // The page must be validated even if its writes are rolled back.
    bool was_read = false;
    // The calls of add_to_write_set, except those for shared locks.
    std::uint64_t exclusive_use_count = 0;
    // The generation in which the previous state was last saved for rollback.
    std::uint64_t generation = 0;
  };

  struct UndoRecord {
    PageId page = PageId::kNone;
    std::optional<BufferedPage> previous;
  };

  struct Savepoint {
    std::size_t undo_count = 0;
    std::size_t split_count = 0;
    std::size_t altered_tree_count = 0;
    // Of its creation, or of the last rollback to it.
    std::uint64_t generation = 0;
  };

  // Removes page, unless it still has to be validated.
  void discard_write(PageId page);
  static PageAccess finish_page(BufferedPage& page);

  // Returns the pages for which is_selected holds, in page order.
  absl::InlinedVector<std::pair<PageId, BufferedPage*>, 16> list_pages(
      absl::FunctionRef<bool(const PageAccess&)> is_selected);

  absl::flat_hash_map<PageId, BufferedPage> pages_;
  std::vector<Separator> splits_;
  ShortcutSet shortcuts_;
  std::vector<TreeId> altered_trees_;
  std::vector<UndoRecord> undo_log_;
  std::vector<Savepoint> savepoints_;
  std::uint64_t generation_ = 0;
  // Of the last discard_writes.
  std::uint64_t first_generation_ = 0;
};

}  // namespace quorate
