#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "sql/executor/row_buffer.h"
#include "txn/transaction.h"
#include "types/key_encoding.h"

namespace quorate::executor {

// Sorts rows stably. Keys are converted to their index encoding, so that most comparisons are of
// two integers, whatever the types.
class Sorter {
 public:
  static constexpr std::size_t kNoLimit = std::numeric_limits<std::size_t>::max();

  Sorter(MemoryBudget& budget, std::size_t width);

  // Keeps only the first row_limit rows of the result. Requires that there are no rows yet.
  void set_row_limit(std::size_t row_limit) { row_limit_ = row_limit; }

  // Appends a column to the key of the next row.
  void add_key(TypeId type, const Value& value, KeyOrder order) {
    append_key(type, value, order, key_);
  }
  Result<void> add_row(Row row);

  // Lets other fibers run meanwhile.
  Result<void> sort_rows(Transaction& transaction);

  [[nodiscard]] std::size_t get_row_count() const { return entries_.size(); }
  [[nodiscard]] Row get_row(std::size_t position) const {
    return rows_.get_row(entries_[position].row_index);
  }

  void clear();

 private:
  struct Entry {
    // The first bytes of the key, padded with zeros.
    std::array<std::uint64_t, 2> prefix;
    std::uint32_t row_index;
    std::uint32_t sequence;
  };

  [[nodiscard]] std::string_view get_key_suffix(const Entry& entry) const;
  [[nodiscard]] bool is_before(const Entry& left, const Entry& right) const;
  Result<void> add_entry(Entry entry, std::string_view key_suffix, Row row);

  std::size_t row_limit_ = kNoLimit;
  std::string key_;
  std::uint32_t next_sequence_ = 0;
  RowBuffer rows_;
  // For each row, the part of its key that follows the prefix.
  RowBuffer key_suffixes_;
  bool has_suffixes_ = false;
  MemoryReservation reservation_;
  // Once there are row_limit_ of them, a heap with the last row on top.
  std::vector<Entry> entries_;
};

}  // namespace quorate::executor
