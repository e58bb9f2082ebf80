#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "txn/transaction.h"

namespace quorate {

// The writes of a transaction, by key. A transaction rarely searches the secondary indexes that it
// writes, so the writes of a tree are indexed only from its first search on, and otherwise sorted
// once, at the end.
class RowBuffer {
 public:
  struct Write {
    TreeId tree = PageId::kNone;
    std::string_view key;
    // Absent for an erase.
    std::optional<std::string_view> value;
    // The position in write order.
    std::size_t index = 0;
    // The previous write of the same key. Set only in a tree that has been searched.
    const Write* previous = nullptr;
    // It is a table row. Of the derived entries, only those with a value have stamps.
    bool is_row = false;

    Result<void> apply_to(Transaction& target) const {
      return is_row && value ? target.put(tree, key, *value)
                             : target.write_derived(tree, key, value);
    }
  };

  [[nodiscard]] std::size_t get_write_count() const { return writes_.size(); }
  [[nodiscard]] const Write& get_write(std::size_t index) const { return *writes_[index]; }
  // Includes the writes that were rolled back.
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }

  // Includes the erases that were rolled back.
  [[nodiscard]] bool may_have_erase() const { return may_have_erase_; }

  // Returns the last write of key, or nullptr. It stays valid until it is rolled back.
  [[nodiscard]] const Write* find_write(TreeId tree, std::string_view key) const;

  // Returns the last write of each key, ordered by tree and key.
  [[nodiscard]] std::vector<const Write*> list_last_writes() const;

  void add_write(TreeId tree, std::string_view key, std::optional<std::string_view> value,
                 bool is_row = false);

  // Makes find_write and overlay_cursor ignore all but the first write_count writes, if it is set.
  void limit_visible_writes(std::optional<std::size_t> write_count) {
    visible_write_limit_ = write_count;
  }
  [[nodiscard]] bool has_visibility_limit() const { return visible_write_limit_.has_value(); }

  // Keeps the first write_count writes.
  void roll_back_to(std::size_t write_count);

  // Returns a cursor that overlays the writes so far on cursor, which scans range of tree.
  [[nodiscard]] std::unique_ptr<Cursor> overlay_cursor(std::unique_ptr<Cursor> cursor, TreeId tree,
                                                       const KeyRange& range,
                                                       ScanDirection direction) const;

 private:
  class OverlayCursor;

  // Returns the first key of range in direction that the first write_count writes include.
  [[nodiscard]] const Write* find_first_write(TreeId tree, const KeyRange& range,
                                              ScanDirection direction,
                                              std::size_t write_count) const;

  [[nodiscard]] std::size_t get_visible_count() const {
    return visible_write_limit_.value_or(writes_.size());
  }

  // Call before each search of last_writes_.
  void index_tree(TreeId tree) const;
  void index_write(Write& write) const;
  [[nodiscard]] bool is_indexed(TreeId tree) const;

  std::pmr::monotonic_buffer_resource memory_;
  std::vector<Write*> writes_;
  // Sorted.
  mutable absl::InlinedVector<TreeId, 8> indexed_trees_;
  mutable absl::btree_map<std::pair<TreeId, std::string_view>, const Write*> last_writes_;
  // The writes of the other trees, in write order.
  mutable std::vector<Write*> unindexed_writes_;
  std::size_t bytes_ = 0;
  bool may_have_erase_ = false;
  std::optional<std::size_t> visible_write_limit_;
};

}  // namespace quorate
