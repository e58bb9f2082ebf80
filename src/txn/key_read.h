#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "txn/read_view.h"
#include "txn/transaction.h"

namespace quorate {

// What one operation of a transaction depends on, in terms that hold on any version of the tree.
struct KeyRead {
  enum class Kind : std::uint8_t {
    // Whether the key range.begin exists.
    kPresence,
    // Also its value.
    kValue,
    // Every entry in range.
    kRange,
  };

  // What follows if a concurrent transaction has written another row of its leaf.
  enum class LeafConflict : std::uint8_t { kIgnore, kFail, kMoveToNewLeaf, kIsolate };

  TreeId tree = PageId::kNone;
  Kind kind = Kind::kValue;
  ReadMode mode = ReadMode::kSnapshot;
  LeafConflict on_leaf_conflict = LeafConflict::kIgnore;
  // The transaction writes the key, which votes on its leaf.
  bool is_written = false;
  KeyRange range;
  // The leaves that were searched. While they are unchanged, no entries have to be compared.
  absl::InlinedVector<PageRead, 1> leaves;

  [[nodiscard]] bool is_untracked_key() const {
    return mode == ReadMode::kUntracked && kind != Kind::kRange;
  }

  [[nodiscard]] bool has_same_leaves(ReadView& later_view) const;

  // Returns a key for which later_view gives another result than view, in which the read was made.
  // Yields through transaction.
  Result<std::optional<std::string>> find_changed_key(ReadView& view, ReadView& later_view,
                                                      Transaction& transaction) const;

  // Returns whether later_view has an entry for such a key, other than those for which is_exempt
  // holds.
  Result<bool> has_missed_entry(ReadView& view, ReadView& later_view, Transaction& transaction,
                                absl::FunctionRef<bool(std::string_view)> is_exempt) const;

  // Makes target validate or lock the leaves that hold the keys now.
  Result<void> repeat_in(Transaction& target) const;
};

}  // namespace quorate
