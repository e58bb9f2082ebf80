#include "sql/executor/join_table.h"

namespace quorate::executor {

JoinTable::JoinTable(MemoryAccount& memory, const std::vector<TypeId>& key_types,
                     std::size_t row_width)
    : memory_(memory.create_child()),
      key_width_(key_types.size()),
      keys_(memory_, key_types),
      rows_(memory_, row_width) {}

Result<void> JoinTable::add_row(Row key, Row row) {
  const auto row_index = static_cast<std::uint32_t>(links_.size());
  if (!has_null(key)) {
    const KeyTable::Insertion insertion = TRY(keys_.insert_key(key));
    if (insertion.is_new) {
      chains_.push_back({row_index, row_index});
    } else {
      links_[std::exchange(chains_[insertion.index].last_row, row_index)].next_row = row_index;
    }
  }
  links_.emplace_back();
  TRY(memory_.add_bytes(sizeof(Chain) + sizeof(Link)));
  return rows_.append_row(row);
}

std::uint32_t JoinTable::find_unmatched_row(std::uint32_t row_index) const {
  while (row_index < links_.size() && links_[row_index].is_matched) {
    ++row_index;
  }
  return row_index < links_.size() ? row_index : kNoRow;
}

Result<void> JoinTable::drain_rows(absl::FunctionRef<Result<void>(Row key, Row row)> consume_row) {
  for (std::size_t key_index = 0; key_index < chains_.size(); ++key_index) {
    for (std::uint32_t index = chains_[key_index].first_row; index != kNoRow;
         index = get_next_row(index)) {
      TRY(consume_row(keys_.get_key(key_index), TRY(read_row(index))));
      mark_match(index);
    }
  }
  const std::vector<Value> null_key(key_width_);
  for (std::uint32_t index = find_unmatched_row(0); index != kNoRow;
       index = find_unmatched_row(index + 1)) {
    TRY(consume_row(null_key, TRY(read_row(index))));
  }
  clear();
  return {};
}

void JoinTable::clear() {
  keys_.clear();
  rows_.clear();
  clear_and_trim(chains_);
  clear_and_trim(links_);
  memory_.release_all();
}

}  // namespace quorate::executor
