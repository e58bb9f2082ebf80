#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "txn/transaction.h"

namespace quorate {

// The writes of a transaction, by key.
class RowBuffer {
 public:
  struct Write {
    TreeId tree = PageId::kNone;
    std::string key;
    // Absent for an erase.
    std::optional<std::string> value;
    // The position in write order, and the previous write of the same key.
    std::size_t index = 0;
    const Write* previous = nullptr;

    Result<void> apply_to(Transaction& target) const {
      return target.write_derived(tree, key, value);
    }
  };

  [[nodiscard]] std::size_t get_write_count() const { return writes_.size(); }
  [[nodiscard]] const Write& get_write(std::size_t index) const { return *writes_[index]; }
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }

  // Returns the last write of key, or nullptr. It stays valid until it is rolled back.
  [[nodiscard]] const Write* find_write(TreeId tree, std::string_view key) const;

  // Returns the last write of each key, ordered by tree and key.
  [[nodiscard]] std::vector<const Write*> list_last_writes() const;

  void add_write(TreeId tree, std::string_view key, std::optional<std::string_view> value);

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

  std::vector<std::unique_ptr<const Write>> writes_;
  // Each key points into its first write.
  absl::btree_map<std::pair<TreeId, std::string_view>, const Write*> last_writes_;
  std::size_t bytes_ = 0;
};

}  // namespace quorate
