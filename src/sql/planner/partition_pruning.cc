#include "sql/planner/partition_pruning.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/plan/partition_tree.h"
#include "sql/planner/time_bound.h"

namespace quorate::planner {
namespace {

using Kind = IndexCondition::Kind;
using KeyKind = plan::SearchKey::Kind;

// The scan evaluates the value in addition to the filter, and even if that would never need it.
bool is_repeatable(const IndexCondition& condition) {
  if (condition.kind == Kind::kIsNull) return true;
  return condition.kind != Kind::kIsNotNull && condition.value != condition.conjunct &&
         !is_volatile(*condition.value);
}

// Returns the value of a constant, or of an array of constants.
std::optional<Value> get_constant(const Expression& expression) {
  if (const auto* constant = expression.get_if<plan::Constant>()) return constant->value;
  if (!expression.is(plan::Construct::kArray)) return std::nullopt;
  std::vector<Value> elements;
  for (const Expression& operand : expression.operands) {
    const auto* constant = operand.get_if<plan::Constant>();
    if (constant == nullptr) return std::nullopt;
    elements.push_back(constant->value);
  }
  return Value::from_array(std::move(elements));
}

}  // namespace

std::vector<IndexCondition> select_partition_conditions(const plan::TableScan& scan,
                                                        const ConditionList& conditions) {
  std::vector<IndexCondition> selected;
  std::ranges::copy_if(conditions, std::back_inserter(selected), [&](const IndexCondition& test) {
    return test.key == nullptr && scan.partitions->is_key_column(test.column_index) &&
           is_repeatable(test);
  });
  return selected;
}

plan::PartitionCondition make_partition_condition(const plan::TableScan& scan,
                                                  const IndexCondition& condition) {
  plan::PartitionCondition result{.column_index = condition.column_index,
                                  .comparison = condition.comparison};
  if (condition.kind == Kind::kIsNull) {
    result.key.kind = KeyKind::kNull;
  } else if (condition.kind == Kind::kTimeComparison) {
    result.key.value =
        make_time_bound(*condition.value, scan.table->columns[condition.column_index].type.id,
                        condition.comparison == plan::ComparisonOperator::kLessOrEqual);
  } else {
    result.key = {condition.kind == Kind::kList ? KeyKind::kList : KeyKind::kValue,
                  *condition.value};
  }
  return result;
}

std::string describe_scanned_partitions(const plan::TableScan& scan) {
  constexpr std::size_t kMaxNameCount = 4;
  std::vector<plan::PartitionTree::Restriction> restrictions;
  for (const plan::PartitionCondition& condition : scan.partition_conditions) {
    if (std::optional<Value> value = get_constant(condition.key.value))
      restrictions.push_back({&condition, std::move(*value)});
  }
  plan::PartitionTree::LeafIndexes leaf_indexes;
  scan.partitions->select_leaves(restrictions, leaf_indexes);
  const std::span<const TableSchema* const> leaves = scan.partitions->get_leaves();
  std::string text = fmt::format("{} of {} partitions", leaf_indexes.size(), leaves.size());
  if (const auto count = std::ranges::count_if(scan.leaf_scans, &plan::TableScan::index))
    text = fmt::format("own indexes of {}, {}", count, text);
  if (restrictions.size() < scan.partition_conditions.size()) return text + ", pruned at execution";
  if (leaf_indexes.size() > kMaxNameCount) return text;
  for (const std::uint32_t index : leaf_indexes) {
    text += (index == leaf_indexes.front() ? ": " : ", ") + leaves[index]->name;
  }
  return text;
}

}  // namespace quorate::planner
