#include "sql/executor/search_filter.h"

#include "sql/evaluator/evaluator.h"
#include "sql/executor/early_evaluation.h"
#include "sql/table/row_decoder.h"
#include "sql/table/row_format.h"

namespace quorate::executor {
namespace {

// A filter runs during a commit, when its context has no transaction. Within these limits, the
// evaluation of a conjunct is too short to check for an interrupt.
constexpr std::size_t kMaxNodeCount = 32;
constexpr std::size_t kMaxValueBytes = 4096;

bool is_comparison_or_connective(const Expression& expression) {
  using enum plan::Construct;
  if (const auto* const comparison = expression.get_if<plan::ArrayComparison>()) {
    return std::holds_alternative<plan::Comparison>(comparison->predicate);
  }
  return expression.get_if<plan::Comparison>() != nullptr || expression.is(kAnd) ||
         expression.is(kOr) || expression.is(kNot) || expression.is(kIsNull) ||
         expression.is(kIsTrue);
}

// Returns a copy of expression whose slots are the columns of scan, with constants for the other
// values, unless it is unsupported. Adds its size to node_count.
std::optional<Expression> bind_values(ExpressionFrame& frame, const plan::TableScan& scan,
                                      const Expression& expression, std::size_t& node_count) {
  if (++node_count > kMaxNodeCount) return std::nullopt;
  const auto* const reference = expression.get_if<plan::SlotReference>();
  if (reference != nullptr) {
    if (reference->slot < scan.first_slot || reference->slot >= scan.get_key_slot())
      return std::nullopt;
    return plan::make_expression(plan::SlotReference{reference->slot - scan.first_slot},
                                 expression.type);
  }
  // An error is left to the scan, which may never need the value.
  if (expression.get_if<plan::CachedValue>() != nullptr &&
      (!has_stateless_evaluation(expression) || !evaluate_expression(frame, expression))) {
    return std::nullopt;
  }
  if (const Value* const value = find_stored_value(frame, expression)) {
    if (value->get_heap_size() > kMaxValueBytes) return std::nullopt;
    return plan::make_expression(plan::Constant{*value}, expression.type);
  }
  if (!is_comparison_or_connective(expression)) return std::nullopt;
  Expression result{.node = expression.node, .type = expression.type};
  for (const Expression& operand : expression.operands) {
    std::optional<Expression> bound_operand = bind_values(frame, scan, operand, node_count);
    if (!bound_operand) return std::nullopt;
    result.operands.push_back(std::move(*bound_operand));
  }
  return result;
}

struct RowFilter {
  [[nodiscard]] Result<bool> needs_overflow_value(std::string_view fields) const {
    if (fields.starts_with(kOverflowRowTag)) return true;
    for (std::size_t field_index = 0; !fields.empty(); ++field_index) {
      const auto is_field = [&](std::uint16_t column_index) {
        return table.columns[column_index].id == field_index;
      };
      if (TRY(read_field(fields)).is_overflow && std::ranges::any_of(column_indexes, is_field))
        return true;
    }
    return false;
  }

  [[nodiscard]] Result<bool> may_match(const StoredRow& row) const {
    if (TRY(needs_overflow_value(row.value))) return true;
    const RowDecoder decoder(table, make_column_mask(table, column_indexes));
    for (const Expression& conjunct : conjuncts) {
      ExpressionFrame frame;
      frame.context = context;
      frame.slots.resize(table.columns.size());
      TRY(decoder.decode_row(*context, row, frame.slots));
      if (TRY(evaluate_condition(frame, conjunct)) != Truth::kTrue) return false;
    }
    return true;
  }

  bool operator()(std::string_view key, std::string_view value) const {
    return may_match({key, value}).value_or(true);
  }

  StatementContext* context = nullptr;
  TableSchema table;
  std::vector<Expression> conjuncts;
  std::vector<std::uint16_t> column_indexes;
};

}  // namespace

std::shared_ptr<const SearchFilter> create_search_filter(ExpressionFrame& frame,
                                                         const plan::TableScan& scan,
                                                         std::span<const Expression> conjuncts) {
  RowFilter filter{.context = frame.context};
  for (const Expression& conjunct : conjuncts) {
    std::size_t node_count = 0;
    std::optional<Expression> bound_conjunct = bind_values(frame, scan, conjunct, node_count);
    if (!bound_conjunct) continue;
    std::ranges::copy(get_read_slots(*bound_conjunct), std::back_inserter(filter.column_indexes));
    filter.conjuncts.push_back(std::move(*bound_conjunct));
  }
  if (filter.conjuncts.empty()) return nullptr;
  filter.table = *scan.table;
  return std::make_shared<SearchFilter>(std::move(filter));
}

}  // namespace quorate::executor
