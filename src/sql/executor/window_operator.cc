#include <algorithm>
#include <cstdlib>

#include "sql/executor/aggregator.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/operator.h"
#include "sql/spill/row_store.h"
#include "types/comparison.h"

namespace quorate::executor {
namespace {

using Kind = plan::WindowCall::Kind;

// The rows with begin <= index < end. Signed, because a frame can extend before the first row.
struct RowRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;

  [[nodiscard]] std::int64_t get_size() const { return end - begin; }
};

Value compute_fraction(std::int64_t dividend, std::int64_t divisor) {
  return Value::from_float(static_cast<double>(dividend) / static_cast<double>(divisor));
}

// The state of one call.
struct WindowFunction {
  const plan::WindowCall* call = nullptr;
  // Negative for PRECEDING.
  std::int64_t start_offset = 0;
  std::int64_t end_offset = 0;
  std::unique_ptr<Aggregator> aggregator;
  // The rows that aggregator holds, if it has a group.
  std::optional<RowRange> aggregated_rows;
};

class WindowOperator final : public Operator {
 public:
  WindowOperator(OperatorParts parts, const plan::Window& window)
      : Operator(std::move(parts)),
        window_(window),
        rows_(get_frame().memory, window.buffered_slots.size()) {
    for (const plan::WindowCall& call : window.calls) {
      WindowFunction& function = functions_.emplace_back(WindowFunction{.call = &call});
      if (call.kind != Kind::kAggregate) continue;
      function.aggregator =
          std::make_unique<Aggregator>(get_frame(), get_frame().memory, call.call);
    }
  }

  Result<void> open() override {
    release_resources();
    for (WindowFunction& function : functions_) {
      function.start_offset = TRY(evaluate_offset(function.call->start));
      function.end_offset = TRY(evaluate_offset(function.call->end));
    }
    TRY(get_input().open());
    std::vector<Value> row;
    while (TRY(get_input().advance())) {
      TRY(rows_.append_row(get_frame().load_slots(window_.buffered_slots, row)));
    }
    return {};
  }

  Result<bool> advance() override {
    if (std::cmp_equal(++current_, rows_.get_row_count())) return false;
    TRY(get_frame().check_for_interrupt());
    if (current_ == partition_.end) {
      partition_ =
          TRY(find_run(window_.partition_keys, static_cast<std::int64_t>(rows_.get_row_count())));
      dense_rank_ = 0;
    }
    if (current_ == peers_.end) {
      peers_ = TRY(find_run(window_.order_keys, partition_.end));
      ++dense_rank_;
    }
    for (WindowFunction& function : functions_) {
      get_frame().slots[function.call->call.slot] = TRY(compute_function(function));
    }
    TRY(load_row(current_));
    return true;
  }

 private:
  void release_resources() override {
    rows_.clear();
    current_ = -1;
    partition_ = {};
    peers_ = {};
    for (WindowFunction& function : functions_) {
      if (function.aggregator) function.aggregator->clear();
      function.aggregated_rows.reset();
    }
  }

  [[nodiscard]] Result<std::int64_t> evaluate_offset(const plan::FrameBound& bound) const {
    if (!bound.offset) return 0;
    const Value value = TRY(evaluate_expression(get_frame(), *bound.offset));
    if (value.is_null()) {
      return make_error(ErrorCode::kNullValueNotAllowed, "frame offset must not be null");
    }
    if (value.get_integer() < 0) {
      return make_error(ErrorCode::kInvalidFrameOffset, "frame offset must not be negative");
    }
    // No buffer has this many rows, and adding a row index to it cannot overflow.
    const std::int64_t offset = std::min(value.get_integer(), std::int64_t{1} << 48U);
    return bound.kind == plan::FrameBound::Kind::kPreceding ? -offset : offset;
  }

  Result<void> load_row(std::int64_t index) {
    get_frame().store_slots(window_.buffered_slots, TRY(rows_.read_row(index)));
    return {};
  }

  // Returns the rows from the current one that have its keys, up to limit.
  Result<RowRange> find_run(std::span<const plan::Column> keys, std::int64_t limit) {
    if (keys.empty()) return RowRange{current_, limit};
    TRY(load_row(current_));
    std::int64_t end = current_ + 1;
    for (; end < limit; ++end) {
      TRY(get_frame().check_for_interrupt());
      const Row row = TRY(rows_.read_row(end));
      const auto is_key_equal = [&](const plan::Column& key) {
        const std::size_t position =
            std::ranges::find(window_.buffered_slots, key.slot) - window_.buffered_slots.begin();
        return std::is_eq(compare_values(key.type, get_frame().slots[key.slot], row[position]));
      };
      if (!std::ranges::all_of(keys, is_key_equal)) break;
    }
    return RowRange{current_, end};
  }

  [[nodiscard]] RowRange get_frame_rows(const WindowFunction& function) const {
    const auto locate = [&](const plan::FrameBound& bound, std::int64_t RowRange::* side,
                            std::int64_t offset) {
      if (bound.kind == plan::FrameBound::Kind::kUnbounded) return partition_.*side;
      if (bound.kind == plan::FrameBound::Kind::kPeers) return peers_.*side;
      return std::clamp(current_ + offset, partition_.begin, partition_.end);
    };
    const std::int64_t begin =
        locate(function.call->start, &RowRange::begin, function.start_offset);
    return {begin,
            std::max(begin, locate(function.call->end, &RowRange::end, function.end_offset + 1))};
  }

  Result<Value> evaluate_at(std::int64_t index, const Expression& expression) {
    TRY(load_row(index));
    return evaluate_expression(get_frame(), expression);
  }

  Result<Value> compute_function(WindowFunction& function) {
    const plan::WindowCall& call = *function.call;
    const RowRange frame_rows = get_frame_rows(function);
    switch (call.kind) {
      case Kind::kRowNumber:
        return Value::from_integer(current_ - partition_.begin + 1);
      case Kind::kRank:
        return Value::from_integer(peers_.begin - partition_.begin + 1);
      case Kind::kDenseRank:
        return Value::from_integer(dense_rank_);
      case Kind::kLag:
      case Kind::kLead:
        return compute_shifted_value(call.call.arguments, call.kind == Kind::kLag ? -1 : 1);
      case Kind::kFirstValue:
      case Kind::kLastValue:
        if (frame_rows.begin == frame_rows.end) return Value();
        return evaluate_at(call.kind == Kind::kFirstValue ? frame_rows.begin : frame_rows.end - 1,
                           call.call.arguments[0]);
      case Kind::kNthValue:
        return compute_nth_value(call.call.arguments, frame_rows);
      case Kind::kNtile:
        return compute_bucket(call.call.arguments[0]);
      case Kind::kPercentRank:
        return compute_fraction(peers_.begin - partition_.begin,
                                std::max<std::int64_t>(partition_.get_size() - 1, 1));
      case Kind::kCumeDist:
        return compute_fraction(peers_.end - partition_.begin, partition_.get_size());
      case Kind::kAggregate:
        break;
    }
    return compute_aggregate(function, frame_rows);
  }

  Result<Value> compute_nth_value(std::span<const Expression> arguments, RowRange frame_rows) {
    const Value number = TRY(evaluate_at(current_, arguments[1]));
    if (number.is_null() || number.get_integer() > frame_rows.get_size()) return Value();
    if (number.get_integer() <= 0) {
      return make_error(ErrorCode::kInvalidNthValueArgument,
                        "argument of nth_value must be greater than zero");
    }
    return evaluate_at(frame_rows.begin + number.get_integer() - 1, arguments[0]);
  }

  // The first buckets have one row more than the others.
  Result<Value> compute_bucket(const Expression& argument) {
    const Value bucket_count = TRY(evaluate_at(partition_.begin, argument));
    if (bucket_count.is_null()) return Value();
    if (bucket_count.get_integer() <= 0) {
      return make_error(ErrorCode::kInvalidNtileArgument,
                        "argument of ntile must be greater than zero");
    }
    const auto [bucket_size, large_count] =
        std::div(partition_.get_size(), bucket_count.get_integer());
    const std::int64_t index = current_ - partition_.begin;
    return Value::from_integer(1 + (index < large_count * (bucket_size + 1)
                                        ? index / (bucket_size + 1)
                                        : (index - large_count) / bucket_size));
  }

  Result<Value> compute_shifted_value(std::span<const Expression> arguments,
                                      std::int64_t direction) {
    const Value distance =
        arguments.size() > 1 ? TRY(evaluate_at(current_, arguments[1])) : Value::from_integer(1);
    if (distance.is_null()) return Value();
    const std::int64_t index = current_ + direction * distance.get_integer();
    if (index >= partition_.begin && index < partition_.end) {
      return evaluate_at(index, arguments[0]);
    }
    return arguments.size() > 2 ? evaluate_at(current_, arguments[2]) : Value();
  }

  // A frame that only grows is aggregated incrementally. Any other is aggregated anew.
  Result<Value> compute_aggregate(WindowFunction& function, RowRange frame_rows) {
    std::optional<RowRange>& aggregated = function.aggregated_rows;
    if (!aggregated || aggregated->begin != frame_rows.begin || aggregated->end > frame_rows.end) {
      function.aggregator->clear();
      TRY(function.aggregator->add_group());
      aggregated = {frame_rows.begin, frame_rows.begin};
    }
    for (; aggregated->end < frame_rows.end; ++aggregated->end) {
      TRY(get_frame().check_for_interrupt());
      TRY(load_row(aggregated->end));
      TRY(function.aggregator->add_row(0));
    }
    TRY(function.aggregator->store_result(0));
    return get_frame().slots[function.call->call.slot];
  }

  const plan::Window& window_;
  std::vector<WindowFunction> functions_;
  RowStore rows_;
  std::int64_t current_ = -1;
  RowRange partition_;
  // The rows of partition_ with the same order keys as the current row.
  RowRange peers_;
  std::int64_t dense_rank_ = 0;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Window& window) {
  return std::make_unique<WindowOperator>(std::move(parts), window);
}

}  // namespace quorate::executor
