#pragma once

#include <span>
#include <string>

#include "sql/executor/frame.h"
#include "sql/spill/record_sorter.h"
#include "types/key_encoding.h"

namespace quorate::executor {

// Sorts rows stably, within the memory limit. Keys are converted to their index encoding, so that
// comparisons do not depend on the types.
//
// A row is added by calls of add_key, then of add_values and add_slots, then of finish_row. It is
// read by calls of load_value and store_slots in the same order.
class Sorter {
 public:
  explicit Sorter(Frame& frame) : frame_(frame), records_(frame.memory) {}

  // Promises that at most row_limit rows will be read. Requires that there are no rows yet.
  void set_row_limit(std::size_t row_limit) { records_.set_record_limit(row_limit); }

  void add_key(TypeId type, const Value& value, KeyOrder order = {}) {
    append_key(type, value, order, key_);
  }
  void add_keys(std::span<const TypeId> types, Row values);
  void add_keys(const ColumnList& columns);
  // Returns false if the keys that were just added put their row beyond the row limit.
  [[nodiscard]] bool needs_row() const { return records_.needs_key(key_); }
  void add_values(Row values);
  void add_slots(std::span<const Slot> slots);
  Result<void> finish_row();

  // Must come between the last finish_row and the first advance.
  Result<void> sort_rows() { return records_.sort_records(*frame_.context->transaction); }

  // Moves to the first or next row. Returns false at the end.
  Result<bool> advance();
  // Skips the rows that have the key of the current one.
  Result<bool> advance_to_next_key();

  // Equal exactly if the keys of two rows are equal. Valid until the next advance.
  [[nodiscard]] std::string_view get_encoded_key() const { return record_.key; }
  Value load_value();
  void load_values(std::span<Value> values);
  void store_slots(std::span<const Slot> slots);

  void clear();

 private:
  Frame& frame_;
  RecordSorter records_;
  // Of the row that is being added. While reading, key_ is a copy of the previous key.
  std::string key_;
  std::string payload_;
  bool is_at_row_ = false;
  // The payload is the part that has not been read.
  SortRecord record_;
};

}  // namespace quorate::executor
