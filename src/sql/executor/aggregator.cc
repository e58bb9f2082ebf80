#include "sql/executor/aggregator.h"

#include "sql/executor/evaluator.h"

namespace quorate::executor {
namespace {

// An estimate of an Accumulator and the pointer to it.
constexpr std::size_t kAccumulatorBytes = 64;

}  // namespace

Aggregator::Aggregator(Frame& frame, const plan::AggregateCall& call)
    : frame_(frame),
      call_(call),
      collects_input_(call.collects_input()),
      reservation_(frame.memory),
      row_(call.arguments.size() + 1) {
  if (call.is_distinct) {
    std::vector<TypeId> types = call.aggregate.argument_types;
    types.push_back(TypeId::kInt8);
    distinct_rows_.emplace(frame.memory, std::move(types));
  }
  if (!call.sort_values.empty()) sorter_.emplace(frame.memory, row_.size());
}

Result<void> Aggregator::add_group() {
  accumulators_.push_back(call_.aggregate.create_accumulator());
  return reservation_.add_bytes(kAccumulatorBytes);
}

Result<void> Aggregator::add_row(std::size_t group_index) {
  if (call_.filter && TRY(evaluate_condition(frame_, *call_.filter)) != Truth::kTrue) return {};
  const std::size_t argument_count = call_.arguments.size();
  if (argument_count == 1 && !distinct_rows_ && !sorter_) {
    const Value* argument = find_stored_value(frame_, call_.arguments[0]);
    if (argument != nullptr) return accumulate(group_index, Row(argument, 1));
  }
  for (std::size_t index = 0; index < argument_count; ++index) {
    TRY(evaluate_into(frame_, call_.arguments[index], row_[index]));
  }
  if (distinct_rows_ || sorter_) {
    row_.back() = Value::from_integer(static_cast<std::int64_t>(group_index));
  }
  if (distinct_rows_ && !TRY(distinct_rows_->insert_key(row_)).is_new) return {};
  if (!sorter_) return accumulate(group_index, Row(row_).first(argument_count));
  for (std::size_t index = 0; index < call_.sort_values.size(); ++index) {
    const Expression& key = call_.sort_values[index];
    sorter_->add_key(key.type.id, TRY(evaluate_expression(frame_, key)), call_.sort_orders[index]);
  }
  return sorter_->add_row(row_);
}

Result<void> Aggregator::accumulate(std::size_t group_index, Row arguments) {
  if (collects_input_) TRY(reservation_.add_bytes(get_memory_size(arguments)));
  return accumulators_[group_index]->add_row(
      {arguments, call_.aggregate, frame_.context->evaluation});
}

Result<void> Aggregator::finish_input() {
  if (!sorter_) return {};
  TRY(sorter_->sort_rows(*frame_.context->transaction));
  for (std::size_t position = 0; position < sorter_->get_row_count(); ++position) {
    TRY(frame_.check_for_interrupt());
    const Row row = sorter_->get_row(position);
    TRY(accumulate(row.back().get_integer(), row.first(row.size() - 1)));
  }
  sorter_->clear();
  return {};
}

Result<void> Aggregator::store_result(std::size_t group_index) const {
  frame_.slots[call_.slot] = TRY(accumulators_[group_index]->compute_result());
  return {};
}

void Aggregator::clear() {
  clear_and_trim(accumulators_);
  reservation_.release_all();
  if (distinct_rows_) distinct_rows_->clear();
  if (sorter_) sorter_->clear();
}

}  // namespace quorate::executor
