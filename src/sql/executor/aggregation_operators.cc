#include <algorithm>
#include <functional>

#include "sql/executor/aggregator.h"
#include "sql/executor/operator.h"

namespace quorate::executor {
namespace {

// Holds the groups that are being computed.
class GroupStates {
 public:
  GroupStates(Frame& frame, MemoryAccount& memory, const plan::Aggregation& aggregation)
      : frame_(frame),
        aggregation_(aggregation),
        dependent_values_(memory, aggregation.dependent_slots.size()) {
    for (const plan::AggregateCall& call : aggregation.calls) {
      aggregators_.push_back(std::make_unique<Aggregator>(frame, memory, call));
    }
  }

  // The slots hold the first row of the group.
  Result<void> add_group() {
    TRY(dependent_values_.append_row(
        frame_.load_slots(aggregation_.dependent_slots, scratch_row_)));
    return call_aggregators(&Aggregator::add_group);
  }

  Result<void> add_row(std::size_t group_index) {
    return call_aggregators(&Aggregator::add_row, group_index);
  }

  Result<void> finish_input() { return call_aggregators(&Aggregator::finish_input); }

  // Writes every output other than the keys.
  Result<void> store_results(std::size_t group_index) {
    frame_.store_slots(aggregation_.dependent_slots, dependent_values_.get_row(group_index));
    return call_aggregators(&Aggregator::store_result, group_index);
  }

  void clear() {
    dependent_values_.clear();
    for (const std::unique_ptr<Aggregator>& aggregator : aggregators_) {
      aggregator->clear();
    }
  }

 private:
  template <typename Method, typename... Arguments>
  Result<void> call_aggregators(Method method, Arguments... arguments) {
    for (const std::unique_ptr<Aggregator>& aggregator : aggregators_) {
      TRY(std::invoke(method, *aggregator, arguments...));
    }
    return {};
  }

  Frame& frame_;
  const plan::Aggregation& aggregation_;
  std::vector<std::unique_ptr<Aggregator>> aggregators_;
  RowVector dependent_values_;
  std::vector<Value> scratch_row_;
};

// Without keys there is exactly one group, even for an empty input.
class PlainAggregation final : public Operator {
 public:
  PlainAggregation(OperatorParts parts, const plan::Aggregation& aggregation)
      : Operator(std::move(parts)), groups_(get_frame(), get_frame().memory, aggregation) {}

  Result<void> open() override {
    is_finished_ = false;
    return get_input().open();
  }

  Result<bool> advance() override {
    if (std::exchange(is_finished_, true)) return false;
    groups_.clear();
    TRY(groups_.add_group());
    while (TRY(get_input().advance())) {
      TRY(groups_.add_row(0));
    }
    TRY(groups_.finish_input());
    TRY(groups_.store_results(0));
    return true;
  }

 private:
  void release_resources() override { groups_.clear(); }

  GroupStates groups_;
  bool is_finished_ = false;
};

// Holds one group at a time. The end of a group shows only in the first row of the next. All of
// that row is saved, because the output and its consumers overwrite slots of the input.
class StreamingAggregation final : public Operator {
 public:
  StreamingAggregation(OperatorParts parts, const plan::Aggregation& aggregation)
      : Operator(std::move(parts)),
        columns_(aggregation.keys),
        overwritten_slots_(columns_.slots),
        groups_(get_frame(), get_frame().memory, aggregation) {
    std::ranges::copy(aggregation.input_slots, std::back_inserter(overwritten_slots_));
  }

  Result<void> open() override {
    is_started_ = false;
    return get_input().open();
  }

  Result<bool> advance() override {
    Frame& frame = get_frame();
    if (std::exchange(is_started_, true)) {
      frame.store_slots(overwritten_slots_, next_row_);
    } else {
      has_next_row_ = TRY(get_input().advance());
    }
    if (!has_next_row_) return false;
    groups_.clear();
    TRY(groups_.add_group());
    frame.load_slots(columns_.slots, key_);
    do {
      TRY(groups_.add_row(0));
      has_next_row_ = TRY(get_input().advance());
    } while (
        are_rows_equal(columns_.types, key_, frame.load_slots(overwritten_slots_, next_row_)) &&
        has_next_row_);
    TRY(groups_.finish_input());
    frame.store_slots(columns_.slots, key_);
    TRY(groups_.store_results(0));
    return true;
  }

 private:
  void release_resources() override { groups_.clear(); }

  ColumnList columns_;
  // The keys come first.
  std::vector<Slot> overwritten_slots_;
  GroupStates groups_;
  std::vector<Value> key_;
  // The values of overwritten_slots_.
  std::vector<Value> next_row_;
  bool is_started_ = false;
  bool has_next_row_ = false;
};

// Returns rows that were added to it, in the order of their keys.
class SortedRowSource final : public Operator {
 public:
  SortedRowSource(Frame& frame, const plan::Aggregation& aggregation)
      : Operator({.frame = frame}), slots_(aggregation.input_slots), sorter_(frame) {}

  // Adds the row that is in the slots.
  Result<void> add_row(const ColumnList& keys) {
    sorter_.add_keys(keys);
    sorter_.add_slots(slots_);
    return sorter_.finish_row();
  }

  Result<void> open() override { return sorter_.sort_rows(); }

  Result<bool> advance() override {
    if (!TRY(sorter_.advance())) return false;
    sorter_.store_slots(slots_);
    return true;
  }

 private:
  std::span<const Slot> slots_;
  Sorter sorter_;
};

// Once its memory is full, the rows of further groups are sorted and then aggregated as a stream.
class HashAggregation final : public Operator {
 public:
  HashAggregation(OperatorParts parts, const plan::Aggregation& aggregation)
      : Operator(std::move(parts)),
        aggregation_(aggregation),
        columns_(aggregation.keys),
        memory_(get_frame().memory.create_child()),
        keys_(memory_, columns_.types),
        groups_(get_frame(), memory_, aggregation) {}

  Result<void> open() override {
    release_resources();
    return get_input().open();
  }

  Result<bool> advance() override {
    if (!std::exchange(is_input_read_, true)) TRY(read_input());
    if (next_group_ < keys_.get_key_count()) {
      TRY(get_frame().check_for_interrupt());
      get_frame().store_slots(columns_.slots, keys_.get_key(next_group_));
      TRY(groups_.store_results(next_group_++));
      return true;
    }
    if (overflow_rows_) TRY(open_overflow_groups());
    return overflow_groups_ ? overflow_groups_->advance() : false;
  }

 private:
  void release_resources() override {
    clear_groups();
    is_input_read_ = false;
    overflow_rows_.reset();
    overflow_groups_.reset();
  }

  void clear_groups() {
    keys_.clear();
    groups_.clear();
    next_group_ = 0;
  }

  Result<void> read_input() {
    std::vector<Value> key;
    while (TRY(get_input().advance())) {
      get_frame().load_slots(columns_.slots, key);
      TRY(overflow_rows_ ? add_row_to_full_table(key) : add_row(key));
    }
    return groups_.finish_input();
  }

  Result<void> add_row(Row key) {
    const KeyTable::Insertion group = TRY(keys_.insert_key(key));
    if (group.is_new) {
      TRY(groups_.add_group());
      if (memory_.is_full()) {
        overflow_rows_ = std::make_unique<SortedRowSource>(get_frame(), aggregation_);
      }
    }
    return groups_.add_row(group.index);
  }

  Result<void> add_row_to_full_table(Row key) {
    const std::optional<std::size_t> group_index = keys_.find_key(key);
    return group_index ? groups_.add_row(*group_index) : overflow_rows_->add_row(columns_);
  }

  Result<void> open_overflow_groups() {
    clear_groups();
    overflow_groups_ = std::make_unique<StreamingAggregation>(
        make_parts(get_frame(), std::move(overflow_rows_)), aggregation_);
    return overflow_groups_->open();
  }

  const plan::Aggregation& aggregation_;
  ColumnList columns_;
  MemoryAccount memory_;
  KeyTable keys_;
  GroupStates groups_;
  bool is_input_read_ = false;
  std::size_t next_group_ = 0;
  std::unique_ptr<SortedRowSource> overflow_rows_;
  std::unique_ptr<Operator> overflow_groups_;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Aggregation& aggregation) {
  if (aggregation.keys.empty()) {
    return std::make_unique<PlainAggregation>(std::move(parts), aggregation);
  }
  if (aggregation.is_streaming) {
    return std::make_unique<StreamingAggregation>(std::move(parts), aggregation);
  }
  return std::make_unique<HashAggregation>(std::move(parts), aggregation);
}

}  // namespace quorate::executor
