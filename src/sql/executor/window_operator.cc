#include <algorithm>
#include <cstdlib>
#include <limits>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/aggregator.h"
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

// How a row differs from the one before it. Each level includes the lower ones.
enum class Boundary : std::uint8_t { kNone, kPeers, kPartition };

// A partition or peer group, whose end is looked for only as far as a function needs it.
struct RowGroup {
  Boundary boundary = Boundary::kNone;
  std::int64_t begin = 0;
  // The rows below this index are known to be in the group.
  std::int64_t known_end = 0;
  bool is_complete = false;
};

constexpr std::int64_t kAllRows = std::numeric_limits<std::int64_t>::max();

// The state of one call.
struct WindowFunction {
  const plan::WindowCall* call = nullptr;
  // Negative for PRECEDING.
  std::int64_t start_offset = 0;
  std::int64_t end_offset = 0;
  std::unique_ptr<Aggregator> aggregator;
  // The rows that aggregator holds, if it has a group.
  std::optional<RowRange> aggregated_rows;
  // For ntile, the latest row that started the buckets: its partition's first with an argument.
  std::int64_t first_bucket_row = -1;
};

// Reads its input only as far as the current row needs, so that a LIMIT ends it early.
class WindowOperator final : public Operator {
 public:
  WindowOperator(OperatorParts parts, const plan::Window& window)
      : Operator(std::move(parts)),
        window_(window),
        rows_(get_frame().memory, window.buffered_slots.size() + 1) {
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
    return get_input().open();
  }

  Result<bool> advance() override {
    const std::optional<Boundary> boundary = TRY(read_boundary(++current_));
    if (!boundary) return false;
    if (*boundary == Boundary::kPartition) {
      partition_ = {Boundary::kPartition, current_, current_ + 1};
      dense_rank_ = 0;
    }
    if (*boundary != Boundary::kNone) {
      peers_ = {Boundary::kPeers, current_, current_ + 1};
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
    last_row_.clear();
    is_input_exhausted_ = false;
    for (WindowFunction& function : functions_) {
      if (function.aggregator) function.aggregator->clear();
      function.aggregated_rows.reset();
      function.first_bucket_row = -1;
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

  // Compares the keys in the slots with those of last_row_.
  [[nodiscard]] bool has_same_keys(std::span<const plan::Column> keys) const {
    return std::ranges::all_of(keys, [&](const plan::Column& key) {
      const std::size_t position =
          std::ranges::find(window_.buffered_slots, key.slot) - window_.buffered_slots.begin();
      return std::is_eq(compare_values(key.type, get_frame().slots[key.slot], last_row_[position]));
    });
  }

  Result<void> read_input_row() {
    const bool is_first = last_row_.empty();
    if (!is_first) get_frame().store_slots(window_.buffered_slots, last_row_);
    is_input_exhausted_ = !TRY(get_input().advance());
    if (is_input_exhausted_) return {};
    Boundary boundary = Boundary::kPartition;
    if (!is_first && has_same_keys(window_.partition_keys)) {
      boundary = has_same_keys(window_.order_keys) ? Boundary::kNone : Boundary::kPeers;
    }
    get_frame().load_slots(window_.buffered_slots, last_row_);
    last_row_.push_back(Value::from_integer(static_cast<std::int64_t>(boundary)));
    return rows_.append_row(last_row_);
  }

  // Returns nullopt after the last row. Requires that the rows before index have been read.
  Result<std::optional<Boundary>> read_boundary(std::int64_t index) {
    TRY(get_frame().check_for_interrupt());
    if (std::cmp_equal(index, rows_.get_row_count()) && !is_input_exhausted_) TRY(read_input_row());
    if (std::cmp_equal(index, rows_.get_row_count())) return std::nullopt;
    return static_cast<Boundary>(TRY(rows_.read_row(index)).back().get_integer());
  }

  // Returns the end of group, or limit if that is lower. Overwrites the slots of the input.
  Result<std::int64_t> find_end(RowGroup& group, std::int64_t limit = kAllRows) {
    while (!group.is_complete && group.known_end < limit) {
      const std::optional<Boundary> boundary = TRY(read_boundary(group.known_end));
      group.is_complete = !boundary || *boundary >= group.boundary;
      if (!group.is_complete) ++group.known_end;
    }
    return std::min(group.known_end, limit);
  }

  Result<std::int64_t> count_partition_rows() {
    return TRY(find_end(partition_)) - partition_.begin;
  }

  Result<std::int64_t> locate_bound(const plan::FrameBound& bound, bool is_end,
                                    std::int64_t offset) {
    if (bound.kind == plan::FrameBound::Kind::kPreceding ||
        bound.kind == plan::FrameBound::Kind::kFollowing) {
      return std::max(partition_.begin, TRY(find_end(partition_, current_ + offset)));
    }
    RowGroup& group = bound.kind == plan::FrameBound::Kind::kPeers ? peers_ : partition_;
    return is_end ? find_end(group) : group.begin;
  }

  Result<RowRange> find_frame_rows(const WindowFunction& function) {
    const plan::WindowCall& call = *function.call;
    const std::int64_t begin =
        TRY(locate_bound(call.start, /*is_end=*/false, function.start_offset));
    const std::int64_t end = TRY(locate_bound(call.end, /*is_end=*/true, function.end_offset + 1));
    return RowRange{begin, std::max(begin, end)};
  }

  Result<Value> evaluate_at(std::int64_t index, const Expression& expression) {
    TRY(load_row(index));
    return evaluate_expression(get_frame(), expression);
  }

  Result<Value> compute_function(WindowFunction& function) {
    const plan::WindowCall& call = *function.call;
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
      case Kind::kLastValue: {
        const auto [begin, end] = TRY(find_frame_rows(function));
        if (begin == end) return Value();
        return evaluate_at(call.kind == Kind::kFirstValue ? begin : end - 1,
                           call.call.arguments[0]);
      }
      case Kind::kNthValue:
        return compute_nth_value(call.call.arguments, TRY(find_frame_rows(function)));
      case Kind::kNtile:
        return compute_bucket(call.call.arguments[0], function.first_bucket_row);
      case Kind::kPercentRank:
        return compute_fraction(peers_.begin - partition_.begin,
                                std::max<std::int64_t>(TRY(count_partition_rows()) - 1, 1));
      case Kind::kCumeDist:
        return compute_fraction(TRY(find_end(peers_)) - partition_.begin,
                                TRY(count_partition_rows()));
      case Kind::kAggregate:
        break;
    }
    return compute_aggregate(function, TRY(find_frame_rows(function)));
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
  Result<Value> compute_bucket(const Expression& argument, std::int64_t& first_row) {
    const std::int64_t argument_row = first_row < partition_.begin ? current_ : first_row;
    const Value bucket_count = TRY(evaluate_at(argument_row, argument));
    if (bucket_count.is_null()) return Value();
    first_row = argument_row;
    if (bucket_count.get_integer() <= 0) {
      return make_error(ErrorCode::kInvalidNtileArgument,
                        "argument of ntile must be greater than zero");
    }
    const auto [bucket_size, large_count] =
        std::div(TRY(count_partition_rows()), bucket_count.get_integer());
    const std::int64_t index = current_ - first_row;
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
    if (index >= partition_.begin && index < TRY(find_end(partition_, index + 1))) {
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
  // The buffered slots of each row, then its Boundary.
  RowStore rows_;
  std::vector<Value> last_row_;
  bool is_input_exhausted_ = false;
  std::int64_t current_ = -1;
  RowGroup partition_;
  // The rows of partition_ with the same order keys as the current row.
  RowGroup peers_;
  std::int64_t dense_rank_ = 0;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::Window& window) {
  return std::make_unique<WindowOperator>(std::move(parts), window);
}

}  // namespace quorate::executor
