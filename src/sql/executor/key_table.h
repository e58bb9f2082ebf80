#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/evaluator/expression_frame.h"
#include "sql/spill/row_vector.h"
#include "types/type.h"

namespace quorate::executor {

// Numbers distinct keys from 0, in the order of their first insertion. NULL equals NULL.
class KeyTable {
 public:
  struct Insertion {
    std::size_t index;
    bool is_new;
  };

  KeyTable(MemoryAccount& memory, std::vector<TypeId> types);

  Result<Insertion> insert_key(Row key);
  [[nodiscard]] std::optional<std::size_t> find_key(Row key) const;

  [[nodiscard]] Row get_key(std::size_t index) const { return keys_.get_row(index); }
  [[nodiscard]] std::size_t get_key_count() const { return keys_.get_row_count(); }

  // See MemoryAccount::is_full.
  [[nodiscard]] bool is_full() const { return memory_.is_full(); }

  void clear();

 private:
  // Holds the hash, so that growing the table reads no key.
  struct Entry {
    std::uint64_t hash;
    std::uint32_t index;
    // No other such key has the same hash, which saves the cache miss of comparing the keys.
    bool is_hash_exact;
  };

  struct Probe {
    std::uint64_t hash;
    bool is_hash_exact;
    Row key;
    const KeyTable* table;
  };

  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    template <typename EntryOrProbe>
    std::size_t operator()(const EntryOrProbe& element) const {
      return element.hash;
    }
  };

  struct Equal {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    bool operator()(Entry left, Entry right) const { return left.index == right.index; }
    bool operator()(Entry entry, const Probe& probe) const;
  };

  [[nodiscard]] Probe make_probe(Row key) const;

  std::vector<TypeId> types_;
  MemoryAccount memory_;
  RowVector keys_;
  absl::flat_hash_set<Entry, Hash, Equal> entries_;
};

[[nodiscard]] std::vector<TypeId> get_key_types(const TableSchema& table, const IndexSchema& index);

[[nodiscard]] std::uint64_t hash_row(std::span<const TypeId> types, Row row);
[[nodiscard]] bool are_rows_equal(std::span<const TypeId> types, Row left, Row right);

}  // namespace quorate::executor
