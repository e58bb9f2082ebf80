#include "sql/planner/explain.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "sql/plan/traversal.h"
#include "sql/planner/explain_json.h"
#include "sql/planner/partition_pruning.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using plan::Expression;
using plan::Node;
using plan::Slot;
using Strings = std::vector<std::string>;

template <typename Range, typename Formatter>
std::string format_list(const Range& elements, Formatter format_element,
                        std::string_view separator = ", ") {
  Strings parts;
  for (const auto& element : elements) {
    parts.push_back(format_element(element));
  }
  return fmt::to_string(fmt::join(parts, separator));
}

// Formats expressions, and remembers the subqueries in them.
class ExpressionFormatter {
 public:
  explicit ExpressionFormatter(const EvaluationContext& context) : context_(context) {}

  void name_slot(Slot slot, std::string name) { slot_names_[slot] = std::move(name); }

  void name_columns(std::string_view table_name, std::span<const ColumnSchema> columns, Slot slot) {
    for (const ColumnSchema& column : columns) {
      name_slot(slot++, fmt::format("{}.{}", table_name, column.name));
    }
  }

  [[nodiscard]] std::string format_slot(Slot slot) const {
    const auto name = slot_names_.find(slot);
    return name != slot_names_.end() ? name->second : fmt::format("#{}", slot);
  }

  std::string operator()(const Expression& expression) {
    Strings operands;
    for (const Expression& operand : expression.operands) {
      operands.push_back((*this)(operand));
    }
    return std::visit([&](const auto& node) { return format(node, expression.type, operands); },
                      expression.node);
  }

  // The subqueries met so far, in order.
  std::vector<std::uint32_t> subquery_indexes;

 private:
  static std::string format_call(std::string_view name, const Strings& operands) {
    return fmt::format("{}({})", name, fmt::join(operands, ", "));
  }

  static std::string_view get_name(const plan::Predicate& predicate) {
    const auto* comparison = std::get_if<plan::Comparison>(&predicate);
    if (comparison != nullptr) return get_operator_name(comparison->comparison);
    return std::get<plan::FunctionCall>(predicate).name;
  }

  [[nodiscard]] std::string format(const plan::Constant& constant, Type type,
                                   const Strings& /*operands*/) const {
    if (constant.value.is_null()) return "NULL";
    std::string text = format_value(type.id == TypeId::kUnknown ? TypeId::kText : type.id,
                                    constant.value, context_);
    if (get_type_info(type.id).category == TypeCategory::kNumeric) return text;
    return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
  }

  [[nodiscard]] std::string format(plan::SlotReference reference, Type /*type*/,
                                   const Strings& /*operands*/) const {
    return format_slot(reference.slot);
  }

  static std::string format(plan::ParameterReference parameter, Type /*type*/,
                            const Strings& /*operands*/) {
    return fmt::format("${}", parameter.index + 1);
  }

  static std::string format(const plan::FunctionCall& call, Type type, const Strings& operands) {
    if (call.name.empty()) return fmt::format("{}::{}", operands[0], format_type(type));
    const bool is_operator = call.name.find_first_of("+-*/<>=~!@#%^&|?") == 0;
    if (!is_operator || operands.size() != 2) return format_call(call.name, operands);
    return fmt::format("({} {} {})", operands[0], call.name, operands[1]);
  }

  static std::string format(const plan::SystemCall& call, Type /*type*/, const Strings& operands) {
    return format_call(call.function->name, operands);
  }

  static std::string format(plan::Comparison comparison, Type /*type*/, const Strings& operands) {
    return fmt::format("{} {} {}", operands[0], get_name(comparison), operands[1]);
  }

  static std::string format(const plan::ArrayComparison& comparison, Type /*type*/,
                            const Strings& operands) {
    return fmt::format("{} {} {} ({})", operands[0], get_name(comparison.predicate),
                       comparison.is_all ? "ALL" : "ANY", operands[1]);
  }

  std::string format(const plan::SubqueryReference& subquery, Type /*type*/,
                     const Strings& operands) {
    constexpr std::array<std::string_view, 5> kKeywords{"", "EXISTS ", "ARRAY ", "ANY ", "ALL "};
    if (std::ranges::count(subquery_indexes, subquery.index) == 0) {
      subquery_indexes.push_back(subquery.index);
    }
    std::string text = fmt::format("{}(Subquery {})", kKeywords.at(static_cast<int>(subquery.kind)),
                                   subquery.index + 1);
    if (operands.empty()) return text;
    return fmt::format("({}) {} {}", fmt::join(operands, ", "), get_name(subquery.predicates[0]),
                       text);
  }

  static std::string format(plan::CachedValue /*cache*/, Type /*type*/, const Strings& operands) {
    return operands[0];
  }

  static std::string format(plan::Construct construct, Type /*type*/, const Strings& operands) {
    // In the order of the enumerators.
    constexpr std::array<std::string_view, 13> kNames{
        "AND",      "OR",       "NOT",   "IS_NULL", "IS_TRUE", "IS_DISTINCT", "CASE",
        "COALESCE", "GREATEST", "LEAST", "ARRAY",   "LET",     "SUBJECT"};
    const std::string_view name = kNames.at(static_cast<std::size_t>(construct));
    if (construct > plan::Construct::kOr) return format_call(name, operands);
    return fmt::format("({})", fmt::join(operands, fmt::format(" {} ", name)));
  }

  const EvaluationContext& context_;
  absl::flat_hash_map<Slot, std::string> slot_names_;
};

// Returns the one line that describes each operation, and names the slots that it writes.
class OperationFormatter {
 public:
  OperationFormatter(const Plan& plan, ExpressionFormatter& format)
      : plan_(plan), format_(format) {}

  std::string operator()(const plan::TableScan& scan) const {
    format_.name_columns(scan.table->name, scan.table->columns, scan.first_slot);
    format_.name_slot(scan.get_key_slot(), "rows of " + scan.table->name);
    const auto format_column = [&](std::size_t position) {
      const IndexColumn& column = scan.index->columns[position];
      return column.expression ? column.expression->sql : scan.table->get_key_column(column).name;
    };
    const auto format_bound = [&](const plan::SearchBound& bound, char comparison) {
      const std::size_t first = scan.prefix.size();
      return fmt::format(
          fmt::runtime(bound.values.size() == 1 ? "{} {}{} {}" : "({}) {}{} ({})"),
          format_list(std::views::iota(first, first + bound.values.size()), format_column),
          comparison, bound.is_inclusive ? "=" : "", format_list(bound.values, std::ref(format_)));
    };
    // In the order of SearchKey::Kind.
    constexpr std::array<std::string_view, 3> kOperators{"=", "= ANY", "IS"};
    Strings conditions;
    for (const plan::SearchKey& key : scan.prefix) {
      conditions.push_back(fmt::format("{} {} {}", format_column(conditions.size()),
                                       kOperators.at(static_cast<std::size_t>(key.kind)),
                                       format_(key.value)));
    }
    if (scan.lower) conditions.push_back(format_bound(*scan.lower, '>'));
    if (scan.upper) conditions.push_back(format_bound(*scan.upper, '<'));
    if (scan.excludes_null) conditions.push_back(format_column(conditions.size()) + " IS NOT NULL");
    std::string text = fmt::format(
        "{}Scan on {}{}{}{}{}", scan.direction == ScanDirection::kBackward ? "Backward " : "",
        scan.table->name, scan.index->name.empty() ? "" : " using ", scan.index->name,
        conditions.empty() ? "" : ": ", fmt::join(conditions, " AND "));
    if (!scan.partitions) return text;
    format_.name_slot(scan.get_table_id_slot(), scan.table->name + ".tableoid");
    return fmt::format("{} ({})", text, planner::describe_scanned_partitions(scan));
  }

  std::string operator()(const plan::VirtualScan& scan) const {
    format_.name_columns(scan.table->name, scan.table->columns, scan.first_slot);
    return fmt::format("System Table Scan on {}", scan.table->name);
  }

  std::string operator()(const plan::ValuesScan& scan) const {
    return fmt::format("Values (rows: {})", scan.rows.size());
  }

  std::string operator()(const plan::FunctionScan& scan) const {
    return "Function Scan: " + format_list(scan.calls, [&](const plan::SetFunctionCall& call) {
             if (call.function.columns.size() == 1) format_.name_slot(call.first_slot, call.name);
             return fmt::format("{}({})", call.name,
                                format_list(call.arguments, std::ref(format_)));
           });
  }

  std::string operator()(const plan::CommonTableScan& scan) const {
    return fmt::format("{} Table Scan on {}", scan.reads_working_table ? "Working" : "Common",
                       plan_.common_tables[scan.index].name);
  }

  std::string operator()(const plan::Filter& filter) const {
    Strings conditions;
    for (const Expression& condition : filter.preconditions) {
      conditions.push_back(fmt::format("ONCE({})", format_(condition)));
    }
    std::ranges::transform(filter.conjuncts, std::back_inserter(conditions), std::ref(format_));
    return fmt::format("Filter: {}", fmt::join(conditions, " AND "));
  }

  std::string operator()(const plan::Project& project) const {
    return "Project: " + format_assignments(project.assignments);
  }

  std::string operator()(const plan::Join& join) const {
    constexpr std::array<std::string_view, 5> kKinds{"", " Left", " Full", " Semi", " Anti"};
    Strings conditions;
    for (const plan::JoinKey& key : join.keys) {
      conditions.push_back(fmt::format("{} = {}", format_(key.left), format_(key.right)));
    }
    std::ranges::transform(join.conjuncts, std::back_inserter(conditions), std::ref(format_));
    return fmt::format("{}{} Join{}{}", join.is_hashed ? "Hash" : "Nested Loop",
                       kKinds.at(static_cast<std::size_t>(join.kind)),
                       conditions.empty() ? "" : ": ", fmt::join(conditions, " AND "));
  }

  std::string operator()(const plan::Aggregation& aggregation) const {
    const std::string calls =
        format_list(aggregation.calls, [&](const auto& call) { return format_call(call); });
    if (aggregation.keys.empty()) return "Aggregate: " + calls;
    return fmt::format("{} Aggregate by {}{}{}", aggregation.is_streaming ? "Streaming" : "Hash",
                       format_keys(aggregation.keys), calls.empty() ? "" : ": ", calls);
  }

  std::string operator()(const plan::Distinct& distinct) const {
    return "Distinct: " + format_keys(distinct.keys);
  }

  std::string operator()(const plan::Window& window) const {
    return "Window: " +
           format_list(window.calls, [&](const auto& call) { return format_call(call.call); });
  }

  std::string operator()(const plan::Sort& sort) const {
    return (sort.is_first_key_ordered ? "Incremental Sort: " : "Sort: ") +
           format_list(sort.keys, [&](const plan::SortKey& key) {
             return format_.format_slot(key.column.slot) + (key.order.is_descending ? " DESC" : "");
           });
  }

  std::string operator()(const plan::Limit& limit) const {
    return fmt::format("Limit: {}{}", limit.count ? format_(*limit.count) : "ALL",
                       limit.offset
                           ? (limit.keeps_offset_rows ? " + " : " OFFSET ") + format_(*limit.offset)
                           : "");
  }

  std::string operator()(const plan::Append& /*append*/) const { return "Append"; }
  std::string operator()(const plan::Choice& /*choice*/) const { return "Cheapest Of"; }
  std::string operator()(const plan::RecursiveUnion& /*node*/) const { return "Recursive Union"; }
  std::string operator()(const plan::With& /*with*/) const { return "With"; }
  std::string operator()(const plan::Lock& /*lock*/) const { return "Lock Rows"; }
  std::string operator()(const plan::RowNumber& /*number*/) const { return "Number Rows"; }
  std::string operator()(const plan::Memoize& /*memoize*/) const { return "Memoize"; }
  std::string operator()(const plan::SetOperation& operation) const {
    return operation.is_intersect ? "Intersect" : "Except";
  }

  std::string operator()(const plan::Modify& modify) const {
    constexpr std::array<std::string_view, 4> kKinds{"Insert", "Update", "Delete", "Merge"};
    return fmt::format("{} on {}{}", kKinds.at(static_cast<std::size_t>(modify.kind)),
                       modify.table->name, modify.is_deferred ? " (deferred)" : "");
  }

 private:
  [[nodiscard]] std::string format_assignments(
      std::span<const plan::Assignment> assignments) const {
    return format_list(assignments, [&](const plan::Assignment& assignment) {
      return fmt::format("#{} = {}", assignment.slot, format_(assignment.value));
    });
  }

  [[nodiscard]] std::string format_keys(std::span<const plan::Column> keys) const {
    return format_list(keys,
                       [&](const plan::Column& key) { return format_.format_slot(key.slot); });
  }

  [[nodiscard]] std::string format_call(const plan::AggregateCall& call) const {
    std::string text =
        fmt::format("{}({})", call.name, format_list(call.arguments, std::ref(format_)));
    format_.name_slot(call.slot, text);
    return text;
  }

  const Plan& plan_;
  ExpressionFormatter& format_;
};

class PlanFormatter {
 public:
  PlanFormatter(const Plan& plan, const PlanStatistics* statistics,
                const EvaluationContext& context)
      : plan_(plan), statistics_(statistics), format_(context) {}

  std::vector<PlanLine> format_statement() {
    add_query(plan_.query, 0);
    // Formatting a subquery can append more.
    for (std::size_t position = 0; position < format_.subquery_indexes.size();) {
      const std::uint32_t index = format_.subquery_indexes[position++];
      lines_.push_back({0, fmt::format("Subquery {}", index + 1)});
      add_query(plan_.subqueries[index], 1);
    }
    return std::move(lines_);
  }

 private:
  void add_query(const plan::Query& query, std::size_t depth) {
    add_tree(query.root, depth);
    std::ranges::for_each(query.outputs, std::ref(format_));
  }

  void add_tree(const Node& node, std::size_t depth) {
    // The inputs name their slots first, although their lines come later.
    const std::size_t line_index = lines_.size();
    lines_.emplace_back();
    for (const Node& input : node.inputs) {
      add_tree(input, depth + 1);
    }
    lines_[line_index] = {depth,
                          std::visit(OperationFormatter(plan_, format_), node.get_operation()),
                          &node, find_statistics(node)};
    // Finds the subqueries in the expressions that the line omits.
    visit_expressions(node, [&](const Expression& expression) { format_(expression); });
    const auto* with = node.get_if<plan::With>();
    if (with == nullptr) return;
    for (const std::uint32_t index : with->common_table_indexes) {
      const plan::CommonTable& table = plan_.common_tables[index];
      lines_.push_back({depth + 1, "Common Table " + table.name});
      add_query(table.query, depth + 2);
    }
  }

  [[nodiscard]] std::optional<NodeStatistics> find_statistics(const Node& node) const {
    if (statistics_ == nullptr) return std::nullopt;
    const auto entry = statistics_->find(&node);
    return entry == statistics_->end() ? NodeStatistics() : entry->second;
  }

  const Plan& plan_;
  const PlanStatistics* statistics_;
  ExpressionFormatter format_;
  std::vector<PlanLine> lines_;
};

}  // namespace

std::vector<std::string> format_plan(const Plan& plan, const PlanStatistics* statistics,
                                     double execution_milliseconds,
                                     const EvaluationContext& context) {
  const std::vector<PlanLine> lines = PlanFormatter(plan, statistics, context).format_statement();
  if (plan.columns.front().type.id == TypeId::kJson)
    return {format_json_plan(lines, execution_milliseconds)};
  Strings rows;
  for (const auto& [depth, text, node, counts] : lines) {
    rows.push_back(fmt::format("{:{}}{}", "", 2 * depth, text));
    if (counts)
      rows.back() += fmt::format(" (rows={} loops={})", counts->row_count, counts->start_count);
  }
  if (statistics != nullptr)
    rows.push_back(fmt::format("Execution Time: {:.3f} ms", execution_milliseconds));
  return rows;
}

}  // namespace quorate
