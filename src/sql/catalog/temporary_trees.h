#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/any_invocable.h>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "btree/key_range.h"
#include "page/page_id.h"
#include "sql/catalog/schema.h"
#include "sql/spill/memory_account.h"

namespace quorate {

// The id of a page starts with its segment, which is below 4,096.
inline constexpr std::uint64_t kTemporaryTreePrefix = std::uint64_t{0xFFFF'FFFF} << 32U;

constexpr TreeId make_temporary_tree(ObjectId temporary_id) {
  return TreeId{kTemporaryTreePrefix | temporary_id};
}

constexpr bool is_temporary_tree(TreeId tree) {
  return static_cast<std::uint64_t>(tree) >= kTemporaryTreePrefix;
}

// The rows and index entries of one session's temporary tables, in memory. A tree that has not been
// written is empty.
class TemporaryTrees {
 public:
  using Entries = absl::btree_map<std::string, std::string, std::less<>>;

  // Includes the undo records of the current transaction.
  static constexpr std::size_t kMaxBytes = std::size_t{1} << 30U;

  explicit TemporaryTrees(MemoryPool& pool) : limits_{.max_bytes = kMaxBytes, .pool = &pool} {}

  [[nodiscard]] bool is_empty() const { return trees_.empty(); }
  // The result is valid until the next call of a non-const method.
  [[nodiscard]] const Entries& get_entries(TreeId tree) const;
  [[nodiscard]] std::size_t get_byte_count(TreeId tree) const;

  // Stores an entry, or without a value erases it. After kOutOfMemory, the caller must roll back.
  Result<void> write_entry(TreeId tree, std::string_view key,
                           std::optional<std::string_view> value);

  // Returns the number of writes of the current transaction.
  [[nodiscard]] std::size_t get_write_count() const { return undo_records_.size(); }
  // These three take time for each entry, so they can suspend the fiber.
  void roll_back_to(std::size_t write_count);
  void commit_writes();
  // Frees every other tree. Requires get_write_count() == 0.
  void retain_trees(const std::set<TreeId>& trees);

  // Empties this object at once, and returns a function that frees its data and can suspend.
  [[nodiscard]] absl::AnyInvocable<void()> extract_data();

 private:
  struct Tree {
    Entries entries;
    std::size_t byte_count = 0;
  };

  struct UndoRecord {
    TreeId tree;
    std::string key;
    std::optional<std::string> old_value;
  };

  // Returns the previous value.
  std::optional<std::string> exchange_value(TreeId tree, std::string_view key,
                                            std::optional<std::string> value);
  Result<void> update_memory_account();

  MemoryLimits limits_;
  MemoryAccount memory_{limits_};
  std::map<TreeId, Tree> trees_;
  std::deque<UndoRecord> undo_records_;
  // The sum of Tree::byte_count, and the size of undo_records_.
  std::size_t entry_bytes_ = 0;
  std::size_t undo_bytes_ = 0;
};

}  // namespace quorate
