// The operators without inputs.

#include <algorithm>

#include "sql/evaluator/evaluator.h"
#include "sql/executor/lookup_cache.h"
#include "sql/executor/operator.h"
#include "sql/table/table_reader.h"
#include "types/comparison.h"

namespace quorate::executor {
namespace {

// The values that a scan searches for in one index column.
class SearchList {
 public:
  SearchList(const plan::TableScan& scan, std::size_t position)
      : position_(position),
        type_(scan.table->get_key_column(scan.index->columns[position]).type.id),
        is_descending_(scan.index->columns[position].is_descending !=
                       (scan.direction == ScanDirection::kBackward)) {}

  // Replaces the array in prefix by its first element, or by NULL, which matches no row. Searching
  // for the distinct elements in index order keeps the rows in that order.
  void load_array(std::span<Value> prefix) {
    const Value array = std::move(prefix[position_]);
    const Row elements = array.is_null() ? Row() : array.get_array();
    elements_.assign(elements.begin(), elements.end());
    const auto order = is_descending_ ? std::weak_ordering::greater : std::weak_ordering::less;
    std::ranges::sort(elements_, [&](const Value& left, const Value& right) {
      return compare_values(type_, left, right) == order;
    });
    const auto duplicates =
        std::ranges::unique(elements_, [&](const Value& left, const Value& right) {
          return std::is_eq(compare_values(type_, left, right));
        });
    elements_.erase(duplicates.begin(), duplicates.end());
    if (elements_.empty()) elements_.emplace_back();
    index_ = 0;
    prefix[position_] = elements_[0];
  }

  // Stores the next element in prefix. Returns false if it has wrapped around to the first.
  bool store_next_element(std::span<Value> prefix) {
    index_ = (index_ + 1) % elements_.size();
    prefix[position_] = elements_[index_];
    return index_ != 0;
  }

  void clear() { clear_and_trim(elements_); }

 private:
  std::size_t position_;
  TypeId type_;
  bool is_descending_;
  std::vector<Value> elements_;
  std::size_t index_ = 0;
};

// Decodes more columns of a row, then tests conjuncts.
struct FilterStage {
  RowDecoder decoder;
  std::span<const Expression> conjuncts;
};

// Assigns each needed column of scan to the first of conjuncts that reads it, or to a last stage.
std::vector<FilterStage> plan_filter_stages(const plan::TableScan& scan,
                                            std::span<const Expression> conjuncts) {
  std::vector<FilterStage> stages;
  ColumnMask remaining_columns = scan.needed_columns;
  for (const Expression& conjunct : conjuncts) {
    ColumnMask columns(remaining_columns.size());
    for (const Slot slot : get_read_slots(conjunct)) {
      if (slot < scan.first_slot || slot >= scan.get_key_slot()) continue;
      ColumnMask::swap(columns[slot - scan.first_slot], remaining_columns[slot - scan.first_slot]);
    }
    stages.push_back({RowDecoder(*scan.table, columns), {&conjunct, 1}});
  }
  stages.push_back({RowDecoder(*scan.table, remaining_columns), {}});
  return stages;
}

class TableScanOperator final : public Operator {
 public:
  TableScanOperator(OperatorParts parts, const plan::TableScan& scan,
                    std::vector<FilterStage> stages = {})
      : Operator(std::move(parts)),
        scan_(scan),
        stages_(std::move(stages)),
        reader_(*scan.table, *scan.index,
                stages_.empty() ? scan.needed_columns : ColumnMask(scan.needed_columns.size()),
                scan.needs_key || scan.needs_value || !stages_.empty()),
        row_(std::span(get_frame().slots).subspan(scan.first_slot, scan.table->columns.size())),
        prefix_(scan.prefix.size()) {
    for (std::size_t position = prefix_.size(); position-- > 0;) {
      const plan::SearchKey::Kind kind = scan.prefix[position].kind;
      if (kind == plan::SearchKey::Kind::kList) lists_.emplace_back(scan, position);
      if (kind == plan::SearchKey::Kind::kNull) range_.null_positions |= 1U << position;
    }
    range_.excludes_null = scan.excludes_null;
    for (std::size_t index = 0; index < row_.size(); ++index) {
      if (scan.needed_columns[index] &&
          get_type_info(scan.table->columns[index].type.id).length < 0) {
        large_columns_.push_back(index);
      }
    }
  }

  Result<void> open() override {
    for (std::size_t position = 0; position < prefix_.size(); ++position) {
      TRY(evaluate_into(get_frame(), scan_.prefix[position].value, prefix_[position]));
    }
    range_.prefix = prefix_;
    TRY(evaluate_bound(scan_.lower, range_.lower));
    TRY(evaluate_bound(scan_.upper, range_.upper));
    for (SearchList& list : lists_) {
      list.load_array(prefix_);
    }
    open_reader();
    return {};
  }

  Result<bool> advance() override {
    do {
      while (!TRY(reader_.read_row(row_))) {
        if (!store_next_prefix()) return false;
        TRY(get_frame().check_for_interrupt());
        open_reader();
      }
    } while (!TRY(run_filter_stages()));
    for (const std::size_t index : large_columns_) {
      TRY(get_frame().count_new_value(row_[index]));
    }
    if (scan_.needs_key) {
      get_frame().slots[scan_.get_key_slot()] = Value::from_string(reader_.get_stored_row().key);
    }
    if (scan_.needs_value) {
      get_frame().slots[scan_.get_value_slot()] =
          Value::from_string(reader_.get_stored_row().value);
    }
    return true;
  }

 private:
  void release_resources() override {
    reader_.close();
    std::ranges::for_each(lists_, &SearchList::clear);
  }

  Result<bool> run_filter_stages() {
    for (const FilterStage& stage : stages_) {
      TRY(stage.decoder.decode_row(*get_frame().context, reader_.get_stored_row(), row_));
      if (!TRY(evaluate_conjuncts(get_frame(), stage.conjuncts))) return false;
    }
    return true;
  }

  Result<void> evaluate_bound(const std::optional<plan::SearchBound>& bound,
                              std::optional<IndexBound>& result) const {
    if (!bound) return {};
    result.emplace().is_inclusive = bound->is_inclusive;
    return evaluate_row(get_frame(), bound->values, result->values);
  }

  void open_reader() {
    StatementContext& context = *get_frame().context;
    const bool skips_rows = scan_.skips_locked_rows && !scan_.is_point_lookup();
    reader_.open(context, range_, scan_.direction,
                 skips_rows ? context.get_skipping_read_mode() : ReadMode::kSnapshot);
  }

  // Moves to the next combination of list elements. Returns false after the last.
  bool store_next_prefix() {
    for (SearchList& list : lists_) {
      if (list.store_next_element(prefix_)) return true;
    }
    return false;
  }

  const plan::TableScan& scan_;
  std::vector<FilterStage> stages_;
  TableReader reader_;
  std::span<Value> row_;
  // The needed columns whose values can be large.
  absl::InlinedVector<std::uint16_t, 8> large_columns_;
  absl::InlinedVector<Value, 3> prefix_;
  IndexRange range_;
  // The list of the last index column, which varies fastest, comes first.
  std::vector<SearchList> lists_;
};

class VirtualScanOperator final : public Operator {
 public:
  VirtualScanOperator(OperatorParts parts, const plan::VirtualScan& scan)
      : Operator(std::move(parts)), scan_(scan) {}

  Result<void> open() override {
    next_index_ = 0;
    if (!rows_) rows_ = TRY(scan_.table->generate_rows(*get_frame().context));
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

class FunctionScanOperator final : public Operator {
 public:
  FunctionScanOperator(OperatorParts parts, const plan::FunctionScan& scan)
      : Operator(std::move(parts)), scan_(scan) {}

  Result<void> open() override {
    generators_.clear();
    row_count_ = 0;
    std::vector<Value> arguments;
    for (const plan::SetFunctionCall& call : scan_.calls) {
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

std::unique_ptr<Operator> make_filtering_scan(Frame& frame, const plan::Node& root) {
  const auto* filter = root.get_if<plan::Filter>();
  if (filter == nullptr || !filter->preconditions.empty()) return nullptr;
  const auto* scan = root.inputs[0].get_if<plan::TableScan>();
  if (scan == nullptr || !scan->index->is_clustered() || scan->is_point_lookup()) return nullptr;
  return std::make_unique<TableScanOperator>(OperatorParts{.frame = frame}, *scan,
                                             plan_filter_stages(*scan, filter->conjuncts));
}

std::unique_ptr<Operator> make_operator(OperatorParts parts, const plan::TableScan& scan) {
  Frame& frame = parts.frame;
  return add_lookup_cache(frame, scan, std::make_unique<TableScanOperator>(std::move(parts), scan));
}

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
