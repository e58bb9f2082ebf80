// The operators without inputs, other than the scan of a table.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/operator.h"
#include "sql/spill/row_store.h"
#include "types/record.h"

namespace quorate::executor {
namespace {

class VirtualScanOperator final : public Operator {
 public:
  VirtualScanOperator(OperatorParts parts, const plan::VirtualScan& scan)
      : Operator(std::move(parts)), scan_(scan) {}

  Result<void> open() override {
    next_index_ = 0;
    if (rows_) return {};
    StatementContext& context = *get_frame().context;
    const absl::Cleanup restore_catalog = [&context, catalog = context.catalog] {
      context.catalog = catalog;
    };
    if (const Catalog* catalog = get_frame().initial_catalog.get()) context.catalog = catalog;
    rows_ = TRY(scan_.table->generate_rows(context));
    return {};
  }

  Result<bool> advance() override {
    if (!rows_ || next_index_ == rows_->size()) return false;
    TRY(get_frame().check_for_interrupt());
    std::ranges::copy((*rows_)[next_index_++], get_frame().slots.begin() + scan_.first_slot);
    return true;
  }

 private:
  void release_resources() override { rows_.reset(); }

  const plan::VirtualScan& scan_;
  std::optional<std::vector<std::vector<Value>>> rows_;
  std::size_t next_index_ = 0;
};

class ValuesScanOperator final : public Operator {
 public:
  ValuesScanOperator(OperatorParts parts, const plan::ValuesScan& scan)
      : Operator(std::move(parts)), scan_(scan) {}

  Result<void> open() override {
    next_index_ = 0;
    return {};
  }

  Result<bool> advance() override {
    if (next_index_ == scan_.rows.size()) return false;
    Frame& frame = get_frame();
    if (next_index_ > 0) TRY(frame.check_for_interrupt());
    const std::vector<Expression>& row = scan_.rows[next_index_++];
    for (std::size_t index = 0; index < row.size(); ++index) {
      TRY(evaluate_into(frame, row[index], frame.slots[scan_.slots[index]]));
    }
    return true;
  }

 private:
  const plan::ValuesScan& scan_;
  std::size_t next_index_ = 0;
};

// The rows of a routine, which has run to its end.
class RoutineRows final : public RowGenerator {
 public:
  explicit RoutineRows(MemoryAccount& memory) : rows_(memory, 1) {}

  Result<void> call_routine(Frame& frame, const Expression& call) {
    const SystemFunction& function = *call.get_if<plan::SystemCall>()->function;
    std::vector<Value> arguments;
    TRY(evaluate_row(frame, call.operands, arguments));
    const bool is_skipped = function.is_strict && has_null(arguments);
    const auto* routine =
        function.routine ? frame.context->catalog->find_object<RoutineSchema>(function.routine->id)
                         : nullptr;
    if (routine != nullptr && !routine->returns_set) {
      const Value result =
          is_skipped ? Value()
                     : TRY(frame.context->call_routine(*function.routine, arguments, nullptr));
      return rows_.append_row({&result, 1});
    }
    if (is_skipped) return {};
    if (!function.routine) return function.append_rows(*frame.context, arguments, rows_);
    TRY(frame.context->call_routine(*function.routine, arguments, &rows_));
    return {};
  }

  Result<bool> generate_row(std::span<Value> row) override {
    if (next_index_ == rows_.get_row_count()) return false;
    const Row values = TRY(rows_.read_row(next_index_++));
    std::ranges::fill(row, Value());
    if (!values[0].is_null())
      std::ranges::copy(row.size() == 1 ? values : RecordView(values[0]).get_fields(), row.begin());
    return true;
  }

 private:
  RowStore rows_;
  std::size_t next_index_ = 0;
};

class FunctionScanOperator final : public Operator {
 public:
  FunctionScanOperator(OperatorParts parts, const plan::FunctionScan& scan)
      : Operator(std::move(parts)), scan_(scan) {}

  Result<void> open() override {
    generators_.clear();
    row_count_ = 0;
    std::vector<Value> arguments;
    for (const plan::SetFunctionCall& call : scan_.calls) {
      if (call.function.create_generator == nullptr) {
        auto rows = std::make_unique<RoutineRows>(get_frame().memory);
        TRY(rows->call_routine(get_frame(), call.arguments.front()));
        generators_.push_back(std::move(rows));
        continue;
      }
      TRY(evaluate_row(get_frame(), call.arguments, arguments));
      generators_.push_back(
          has_null(arguments) ? nullptr
                              : TRY(call.function.create_generator(
                                    {arguments, call.function, get_frame().context->evaluation})));
    }
    return {};
  }

  Result<bool> advance() override {
    Frame& frame = get_frame();
    TRY(frame.check_for_interrupt());
    bool has_row = false;
    for (std::size_t index = 0; index < generators_.size(); ++index) {
      const plan::SetFunctionCall& call = scan_.calls[index];
      const auto row =
          std::span(frame.slots).subspan(call.first_slot, call.function.columns.size());
      if (generators_[index] && TRY(generators_[index]->generate_row(row))) {
        has_row = true;
      } else {
        generators_[index].reset();
        std::ranges::fill(row, Value());
      }
    }
    if (scan_.ordinality_slot) {
      frame.slots[*scan_.ordinality_slot] = Value::from_integer(++row_count_);
    }
    return has_row;
  }

 private:
  void release_resources() override { generators_.clear(); }

  const plan::FunctionScan& scan_;
  // Null once exhausted.
  std::vector<std::unique_ptr<RowGenerator>> generators_;
  std::int64_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::VirtualScan& scan) {
  return std::make_unique<VirtualScanOperator>(std::move(parts), scan);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::ValuesScan& scan) {
  return std::make_unique<ValuesScanOperator>(std::move(parts), scan);
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::FunctionScan& scan) {
  return std::make_unique<FunctionScanOperator>(std::move(parts), scan);
}

}  // namespace quorate::executor
