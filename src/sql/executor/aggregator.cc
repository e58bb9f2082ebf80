#include "sql/executor/aggregator.h"

#include "sql/evaluator/evaluator.h"

namespace quorate::executor {
namespace {

// An estimate of an Accumulator and the pointer to it.
constexpr std::size_t kAccumulatorBytes = 64;

std::optional<Row> find_direct_arguments(const Frame& frame, const plan::AggregateCall& call) {
  if (call.filter || call.is_distinct || !call.sort_values.empty() || call.collects_input() ||
      call.arguments.size() > 1) {
    return std::nullopt;
  }
  if (call.arguments.empty()) return Row();
  const auto* reference = call.arguments[0].get_if<plan::SlotReference>();
  if (reference == nullptr) return std::nullopt;
  return Row(&frame.slots[reference->slot], 1);
}

}  // namespace

Aggregator::Aggregator(Frame& frame, MemoryAccount& group_memory, const plan::AggregateCall& call)
    : frame_(frame),
      call_(call),
      collects_input_(call.collects_input()),
      direct_arguments_(find_direct_arguments(frame, call)),
      memory_(group_memory.create_child()),
      row_(call.arguments.size() + 1 + call.sort_values.size()) {
  if (call.is_distinct) {
    key_types_ = call.aggregate.argument_types;
    key_types_.push_back(TypeId::kInt8);
    distinct_keys_.emplace(frame.memory, key_types_);
  }
  if (!call.sort_values.empty()) ordered_rows_.emplace(frame);
}

Result<void> Aggregator::add_group() {
  accumulators_.push_back(call_.aggregate.create_accumulator());
  return memory_.add_bytes(kAccumulatorBytes);
}

Result<void> Aggregator::evaluate_and_add_row(std::size_t group_index) {
  if (call_.filter && TRY(evaluate_condition(frame_, *call_.filter)) != Truth::kTrue) return {};
  auto target = row_.begin();
  for (const Expression& argument : call_.arguments) {
    TRY(evaluate_into(frame_, argument, *target++));
  }
  if (!distinct_keys_ && !ordered_rows_) return accumulate(group_index, {row_.begin(), target});
  *target++ = Value::from_integer(static_cast<std::int64_t>(group_index));
  for (const Expression& sort_value : call_.sort_values) {
    TRY(evaluate_into(frame_, sort_value, *target++));
  }
  return distinct_keys_ ? add_row_if_distinct(*distinct_keys_) : add_distinct_row();
}

Result<void> Aggregator::add_row_if_distinct(KeyTable& distinct_keys) {
  const Row key = Row(row_).first(key_types_.size());
  if (!overflow_rows_ && distinct_keys.is_full()) overflow_rows_.emplace(frame_);
  if (!overflow_rows_) {
    return TRY(distinct_keys.insert_key(key)).is_new ? add_distinct_row() : Result<void>();
  }
  if (distinct_keys.find_key(key)) return {};
  overflow_rows_->add_keys(key_types_, key);
  overflow_rows_->add_values(row_);
  return overflow_rows_->finish_row();
}

Result<void> Aggregator::add_distinct_row() {
  if (!ordered_rows_) return accumulate_row();
  const Row sort_values = Row(row_).last(call_.sort_values.size());
  for (std::size_t index = 0; index < sort_values.size(); ++index) {
    ordered_rows_->add_key(call_.sort_values[index].type.id, sort_values[index],
                           call_.sort_orders[index]);
  }
  ordered_rows_->add_values(Row(row_).first(call_.arguments.size() + 1));
  return ordered_rows_->finish_row();
}

Result<void> Aggregator::accumulate_row() {
  const std::size_t argument_count = call_.arguments.size();
  return accumulate(row_[argument_count].get_integer(), Row(row_).first(argument_count));
}

Result<void> Aggregator::accumulate(std::size_t group_index, Row arguments) {
  if (collects_input_) TRY(memory_.add_bytes(get_memory_size(arguments)));
  return accumulators_[group_index]->add_row(
      {arguments, call_.aggregate, frame_.context->evaluation});
}

Result<void> Aggregator::finish_input() {
  if (overflow_rows_) {
    TRY(overflow_rows_->sort_rows());
    while (TRY(overflow_rows_->advance_to_next_key())) {
      overflow_rows_->load_values(row_);
      TRY(add_distinct_row());
    }
    overflow_rows_.reset();
  }
  if (!ordered_rows_) return {};
  TRY(ordered_rows_->sort_rows());
  while (TRY(ordered_rows_->advance())) {
    ordered_rows_->load_values(std::span(row_).first(call_.arguments.size() + 1));
    TRY(accumulate_row());
  }
  ordered_rows_->clear();
  return {};
}

Result<void> Aggregator::store_result(std::size_t group_index) const {
  frame_.slots[call_.slot] = TRY(accumulators_[group_index]->compute_result());
  return {};
}

void Aggregator::clear() {
  clear_and_trim(accumulators_);
  memory_.release_all();
  if (distinct_keys_) distinct_keys_->clear();
  overflow_rows_.reset();
  if (ordered_rows_) ordered_rows_->clear();
}

}  // namespace quorate::executor
