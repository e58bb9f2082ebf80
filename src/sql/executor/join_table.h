#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <vector>

#include "sql/executor/key_table.h"
#include "sql/spill/row_store.h"

namespace quorate::executor {

// The right rows of a hash join, by key. Rows are numbered from 0 in the order of their insertion.
class JoinTable {
 public:
  static constexpr std::uint32_t kNoRow = std::numeric_limits<std::uint32_t>::max();

  JoinTable(MemoryAccount& memory, const std::vector<TypeId>& key_types, std::size_t row_width);

  // A key with a NULL matches nothing.
  Result<void> add_row(Row key, Row row);

  [[nodiscard]] std::uint32_t find_first_row(Row key) const {
    const std::optional<std::size_t> key_index = keys_.find_key(key);
    return key_index ? chains_[*key_index].first_row : kNoRow;
  }
  // Returns the next row with the same key, or kNoRow.
  [[nodiscard]] std::uint32_t get_next_row(std::uint32_t row_index) const {
    return links_[row_index].next_row;
  }
  // The result is valid until the next call on this table.
  Result<Row> read_row(std::uint32_t row_index) { return rows_.read_row(row_index); }

  void mark_match(std::uint32_t row_index) { links_[row_index].is_matched = true; }
  // Returns the first row from row_index on that was not marked, or kNoRow.
  [[nodiscard]] std::uint32_t find_unmatched_row(std::uint32_t row_index) const;

  // See MemoryAccount::is_full. Further rows then go to a file, but their keys stay in memory.
  [[nodiscard]] bool is_full() const { return memory_.is_full(); }

  // Passes on the key and values of each row, and clears the table. Requires that no row is marked.
  Result<void> drain_rows(absl::FunctionRef<Result<void>(Row key, Row row)> consume_row);

  void clear();

 private:
  // The rows that have one key.
  struct Chain {
    std::uint32_t first_row;
    std::uint32_t last_row;
  };

  struct Link {
    std::uint32_t next_row = kNoRow;
    bool is_matched = false;
  };

  MemoryAccount memory_;
  std::size_t key_width_;
  KeyTable keys_;
  RowStore rows_;
  // One for each of keys_, and one for each of rows_.
  std::vector<Chain> chains_;
  std::vector<Link> links_;
};

}  // namespace quorate::executor
