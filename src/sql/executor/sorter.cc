#include "sql/executor/sorter.h"

namespace quorate::executor {

void Sorter::add_keys(std::span<const TypeId> types, Row values) {
  for (std::size_t index = 0; index < types.size(); ++index) {
    add_key(types[index], values[index]);
  }
}

void Sorter::add_keys(const ColumnList& columns) {
  for (std::size_t index = 0; index < columns.slots.size(); ++index) {
    add_key(columns.types[index], frame_.slots[columns.slots[index]]);
  }
}

void Sorter::add_values(Row values) {
  for (const Value& value : values) {
    value.serialize(payload_);
  }
}

void Sorter::add_slots(std::span<const Slot> slots) {
  if (!needs_row()) return;
  for (const Slot slot : slots) {
    frame_.slots[slot].serialize(payload_);
  }
}

Result<void> Sorter::finish_row() {
  if (needs_row()) {
    TRY(records_.add_record(*frame_.context->transaction, {key_, payload_}));
  }
  key_.clear();
  payload_.clear();
  return {};
}

Result<bool> Sorter::advance() {
  TRY(frame_.check_for_interrupt());
  is_at_row_ = TRY(records_.advance());
  if (is_at_row_) record_ = records_.get_record();
  return is_at_row_;
}

Result<bool> Sorter::advance_to_next_key() {
  if (!is_at_row_) return advance();
  key_ = record_.key;
  while (TRY(advance())) {
    if (record_.key != key_) return true;
  }
  return false;
}

Value Sorter::load_value() {
  Value value;
  value.deserialize(record_.payload);
  return value;
}

void Sorter::load_values(std::span<Value> values) {
  for (Value& value : values) {
    value.deserialize(record_.payload);
  }
}

void Sorter::store_slots(std::span<const Slot> slots) {
  for (const Slot slot : slots) {
    frame_.slots[slot].deserialize(record_.payload);
  }
}

void Sorter::clear() {
  records_.clear();
  clear_and_trim(key_);
  clear_and_trim(payload_);
  is_at_row_ = false;
}

}  // namespace quorate::executor
