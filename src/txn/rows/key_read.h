#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "txn/pages/read_view.h"
#include "txn/transaction.h"

namespace quorate {

using TreeKeySet = absl::flat_hash_set<std::pair<TreeId, std::string_view>>;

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
  enum class LeafConflict : std::uint8_t {
    kIgnore,
    kFail,
    kMoveToNewLeaf,
    kIsolate,
    kCompareStamp
  };

  TreeId tree = PageId::kNone;
  Kind kind = Kind::kValue;
  ReadMode mode = ReadMode::kSnapshot;
  LeafConflict on_leaf_conflict = LeafConflict::kIgnore;
  // The transaction writes the key, which votes on its leaf.
  bool is_written = false;
  // It is a kSkipping read that must miss no entry up to the commit.
  bool is_validated_search = false;
  // The commit validates it only against the transactions that had no row turns (Q4).
  bool is_protected = false;
  // Another transaction has written its leaf between the first write of this one and this read.
  // leaves then has the version of that first write.
  bool follows_leaf_change = false;
  KeyRange range;
  // The leaves that were searched. While they are unchanged, no entries have to be compared.
  absl::InlinedVector<PageRead, 1> leaves;
  // Of a kSkipping scan, or null.
  std::shared_ptr<const SearchFilter> filter;

  [[nodiscard]] bool is_untracked_key() const {
    return mode == ReadMode::kUntracked && kind != Kind::kRange;
  }

  // Returns whether it loses only to a lock or deletion of its key, as a foreign key check does.
  [[nodiscard]] bool is_key_check() const {
    return mode == ReadMode::kValidated && kind == Kind::kPresence;
  }

  // Replaces any other check of the read by that of is_protected.
  void protect() {
    mode = std::min(mode, ReadMode::kSnapshot);
    on_leaf_conflict = LeafConflict::kIgnore;
    is_validated_search = false;
    is_protected = true;
  }

  [[nodiscard]] bool has_same_leaves(ReadView& later_view) const;

  // Returns a key for which later_view gives another result than view, in which the read was made.
  // Yields through transaction.
  Result<std::optional<std::string>> find_changed_key(ReadView& view, ReadView& later_view,
                                                      Transaction& transaction) const;

  // Returns such a key that later_view has an entry for, other than exempt_keys and those that
  // filter rejects.
  Result<std::optional<std::string>> find_missed_key(ReadView& view, ReadView& later_view,
                                                     Transaction& transaction,
                                                     const TreeKeySet& exempt_keys) const;

  // Makes target validate or lock the leaves that hold the keys now.
  Result<void> repeat_in(Transaction& target) const;
  Result<void> validate_in(Transaction& target) const {
    return KeyRead{.tree = tree, .kind = kind, .mode = ReadMode::kValidated, .range = range}
        .repeat_in(target);
  }
};

// Returns the keys of the rows that reads tried to lock, among others. The result points into
// reads.
TreeKeySet list_untracked_keys(std::span<const KeyRead> reads);

}  // namespace quorate
