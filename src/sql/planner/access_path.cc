#include "sql/planner/access_path.h"

#include <algorithm>
#include <cmath>

#include "sql/plan/vector_operations.h"

namespace quorate::planner {
namespace {

using plan::ComparisonOperator;
using plan::TableScan;
using ConditionList = absl::InlinedVector<IndexCondition, 8>;

constexpr double kSearchCost = 3;
// A row found in a secondary index is then searched for in the clustered index.
constexpr double kSecondaryRowCost = 1 + kSearchCost;
constexpr double kEqualitySelectivity = 0.1;
constexpr double kBoundSelectivity = 0.2;
constexpr double kFilterSelectivity = 0.25;
constexpr double kListLength = 5;

bool reads_table(const TableScan& scan, const SlotSet& slots) {
  return plan::has_slot_in_range(slots, scan.first_slot, scan.table->columns.size());
}

// Returns a condition with only its column set, if operand is a column or an indexed expression
// whose keys are encoded as values of compared_type are.
std::optional<IndexCondition> match_key(const TableScan& scan, const Expression& operand,
                                        TypeId compared_type) {
  const auto has_encoding = [&](Type type) {
    return type.id == compared_type || have_same_key_encoding(type.id, compared_type);
  };
  if (const auto* reference = operand.get_if<plan::SlotReference>()) {
    if (reference->slot < scan.first_slot || reference->slot >= scan.get_key_slot()) {
      return std::nullopt;
    }
    const auto index = static_cast<std::uint16_t>(reference->slot - scan.first_slot);
    if (!has_encoding(scan.table->columns[index].type)) return std::nullopt;
    return IndexCondition{.column_index = index};
  }
  for (const plan::BoundIndex& index : scan.bound_indexes) {
    for (const Expression& key : index.keys) {
      if (has_encoding(key.type) && is_equivalent(key, operand)) {
        return IndexCondition{.column_index = IndexColumn::kExpression, .key = &key};
      }
    }
  }
  return std::nullopt;
}

std::optional<IndexCondition> match_comparison(const TableScan& scan, const Expression& conjunct,
                                               plan::Comparison comparison) {
  for (const std::size_t side : {0U, 1U}) {
    const Expression& value = conjunct.operands[1 - side];
    std::optional<IndexCondition> condition =
        match_key(scan, conjunct.operands[side], comparison.type);
    if (!condition || reads_table(scan, get_read_slots(value))) continue;
    condition->conjunct = &conjunct;
    condition->comparison =
        side == 0 ? comparison.comparison : commute_operator(comparison.comparison);
    condition->value = &value;
    return condition;
  }
  return std::nullopt;
}

// Matches `column = ANY (array)` and `column IN (subquery)`.
std::optional<IndexCondition> match_list(const TableScan& scan, const Expression& conjunct) {
  const plan::Comparison* equality = nullptr;
  const Expression* value = &conjunct;
  SlotSet value_slots;
  if (const auto* any = conjunct.get_if<plan::ArrayComparison>(); any != nullptr && !any->is_all) {
    equality = get_equality(any->predicate);
    value = &conjunct.operands[1];
    value_slots = get_read_slots(*value);
  } else if (const auto* subquery = conjunct.get_if<plan::SubqueryReference>();
             subquery != nullptr && subquery->kind == plan::SubqueryReference::Kind::kAny &&
             subquery->predicates.size() == 1) {
    equality = get_equality(subquery->predicates[0]);
    value_slots.insert(subquery->outer_slots.begin(), subquery->outer_slots.end());
  }
  if (equality == nullptr || reads_table(scan, value_slots)) return std::nullopt;
  std::optional<IndexCondition> condition = match_key(scan, conjunct.operands[0], equality->type);
  if (!condition) return std::nullopt;
  condition->conjunct = &conjunct;
  condition->value = value;
  condition->is_list = true;
  return condition;
}

ConditionList find_conditions(const TableScan& scan, const ConjunctList& conjuncts) {
  ConditionList conditions;
  for (const Expression* conjunct : conjuncts) {
    const auto* comparison = conjunct->get_if<plan::Comparison>();
    const std::optional<IndexCondition> condition =
        comparison != nullptr ? match_comparison(scan, *conjunct, *comparison)
                              : match_list(scan, *conjunct);
    if (condition) conditions.push_back(*condition);
  }
  return conditions;
}

// Returns nullptr for an index without expressions.
const plan::BoundIndex* find_bound_index(const TableScan& scan, const IndexSchema& index) {
  const auto bound = std::ranges::find(scan.bound_indexes, &index, &plan::BoundIndex::index);
  return bound == scan.bound_indexes.end() ? nullptr : &*bound;
}

// Returns whether every row that satisfies conjuncts is known to satisfy required.
bool is_implied(const Expression& required, const ConjunctList& conjuncts) {
  const bool is_null_test =
      required.is(plan::Construct::kNot) && required.operands[0].is(plan::Construct::kIsNull);
  const auto is_tested_value = [&](const Expression& operand) {
    return is_equivalent(operand, required.operands[0].operands[0]);
  };
  return std::ranges::any_of(conjuncts, [&](const Expression* conjunct) {
    return is_equivalent(*conjunct, required) ||
           (is_null_test && conjunct->get_if<plan::Comparison>() != nullptr &&
            std::ranges::any_of(conjunct->operands, is_tested_value));
  });
}

// Returns whether the index has an entry for every row that satisfies conjuncts.
bool is_usable(const TableScan& scan, const IndexSchema& index, const ConjunctList& conjuncts) {
  const plan::BoundIndex* bound = find_bound_index(scan, index);
  if (bound == nullptr) return index.is_readable;
  return std::ranges::all_of(bound->predicate, [&](const Expression& required) {
    return is_implied(required, conjuncts);
  });
}

AccessPath match_index(const TableScan& scan, const IndexSchema& index,
                       const ConditionList& conditions) {
  using enum ComparisonOperator;
  AccessPath path{.index = &index};
  const auto is_on_next_column = [&](const IndexCondition& condition) {
    if (condition.column_index != index.columns[path.prefix.size()].column_index) return false;
    if (condition.key == nullptr) return true;
    const Expression& key = find_bound_index(scan, index)->keys[path.prefix.size()];
    return key.type.id == condition.key->type.id && is_equivalent(key, *condition.key);
  };
  const auto find_condition = [&](std::initializer_list<ComparisonOperator> comparisons,
                                  bool is_list = false) -> std::optional<IndexCondition> {
    for (const IndexCondition& condition : conditions) {
      if (is_on_next_column(condition) && condition.is_list == is_list &&
          std::ranges::count(comparisons, condition.comparison) != 0) {
        return condition;
      }
    }
    return std::nullopt;
  };
  while (path.prefix.size() < index.columns.size()) {
    std::optional<IndexCondition> key = find_condition({kEqual});
    if (!key) key = find_condition({kEqual}, /*is_list=*/true);
    if (!key) {
      path.lower = find_condition({kGreater, kGreaterOrEqual});
      path.upper = find_condition({kLess, kLessOrEqual});
      break;
    }
    path.prefix.push_back(*key);
  }
  return path;
}

double estimate_scanned_rows(const AccessPath& path) {
  const std::size_t key_count = path.prefix.size();
  double row_count = path.index->is_unique() ? 1 : kRowsPerKey;
  if (key_count == 0 || key_count < path.index->columns.size()) {
    row_count = kTableRowCount * std::pow(kEqualitySelectivity, key_count);
    if (path.lower) row_count *= kBoundSelectivity;
    if (path.upper) row_count *= kBoundSelectivity;
    if (!path.index->predicate_sql.empty()) row_count *= kEqualitySelectivity;
    row_count += kRowsPerKey;
  }
  return row_count *
         std::pow(kListLength, std::ranges::count_if(path.prefix, &IndexCondition::is_list));
}

// Compares the order of an index with a request.
class OrderMatcher {
 public:
  OrderMatcher(const TableScan& scan, const ConditionList& conditions, const OrderRequest& request)
      : scan_(scan), conditions_(conditions), request_(request) {
    for (const plan::SortKey& key : request.keys) {
      if (!is_constant(key.column.slot)) remaining_keys_.push_back(key);
    }
  }

  // Returns the direction in which path gives the order, if there is one.
  std::optional<ScanDirection> match_path(const AccessPath& path) {
    const IndexSchema& clustered_index = scan_.table->get_clustered_index();
    const bool ends_with_row_key = !path.index->is_unique() || path.index->is_clustered();
    bool is_complete = match_columns(*path.index);
    if (is_complete && path.index->kind == IndexKind::kNonUnique) {
      is_complete = match_columns(clustered_index);
    }
    // After the whole primary key, no two rows are left to order.
    const bool is_total = is_complete && ends_with_row_key && clustered_index.is_unique();
    if (!remaining_keys_.empty() && !is_total) return std::nullopt;
    return is_backward_.value_or(false) ? ScanDirection::kBackward : ScanDirection::kForward;
  }

 private:
  [[nodiscard]] bool is_constant(Slot slot) const {
    return std::ranges::any_of(conditions_, [&](const IndexCondition& condition) {
      return condition.key == nullptr && scan_.first_slot + condition.column_index == slot &&
             !condition.is_list && condition.comparison == ComparisonOperator::kEqual;
    });
  }

  [[nodiscard]] bool can_be_null(std::uint16_t column_index) const {
    return !request_.ignores_nulls && !scan_.table->columns[column_index].is_not_null &&
           std::ranges::count(conditions_, column_index, &IndexCondition::column_index) == 0;
  }

  bool match_columns(const IndexSchema& index) {
    return std::ranges::all_of(index.columns,
                               [&](const IndexColumn& column) { return match_column(column); });
  }

  bool match_column(const IndexColumn& column) {
    if (column.expression) return false;
    const Slot slot = scan_.first_slot + column.column_index;
    if (is_constant(slot) || matched_slots_.contains(slot)) return true;
    const auto has_slot = [&](const plan::SortKey& key) { return key.column.slot == slot; };
    const auto key = std::ranges::find_if(remaining_keys_, has_slot);
    if (key == remaining_keys_.end()) return false;
    const TypeId type = scan_.table->columns[column.column_index].type.id;
    if (type != key->column.type && !have_same_key_encoding(type, key->column.type)) return false;
    if (!request_.is_grouping) {
      const bool is_backward = key->order.is_descending != column.is_descending;
      const bool are_nulls_first = column.are_nulls_first != is_backward;
      if (key != remaining_keys_.begin() || is_backward_.value_or(is_backward) != is_backward ||
          (are_nulls_first != key->order.nulls_first && can_be_null(column.column_index))) {
        return false;
      }
      is_backward_ = is_backward;
    }
    std::erase_if(remaining_keys_, has_slot);
    matched_slots_.insert(slot);
    return true;
  }

  const TableScan& scan_;
  const ConditionList& conditions_;
  const OrderRequest& request_;
  std::vector<plan::SortKey> remaining_keys_;
  SlotSet matched_slots_;
  std::optional<bool> is_backward_;
};

std::size_t count_conditions(const AccessPath& path) {
  return path.prefix.size() + (path.lower ? 1 : 0) + (path.upper ? 1 : 0);
}

bool is_enforced(const AccessPath& path, const Expression& conjunct) {
  return std::ranges::count(path.prefix, &conjunct, &IndexCondition::conjunct) != 0 ||
         (path.lower && path.lower->conjunct == &conjunct) ||
         (path.upper && path.upper->conjunct == &conjunct);
}

plan::SearchKey make_search_key(const IndexCondition& condition) {
  plan::SearchKey key{*condition.value, condition.is_list};
  if (condition.value == condition.conjunct) {
    std::get<plan::SubqueryReference>(key.value.node).kind = plan::SubqueryReference::Kind::kArray;
    key.value.operands.clear();
  }
  return key;
}

std::optional<plan::SearchBound> make_bound(const std::optional<IndexCondition>& condition) {
  if (!condition) return std::nullopt;
  return plan::SearchBound{*condition->value,
                           condition->comparison == ComparisonOperator::kLessOrEqual ||
                               condition->comparison == ComparisonOperator::kGreaterOrEqual};
}

}  // namespace

ConjunctList list_conjuncts(std::span<const Expression> conjuncts) {
  ConjunctList list;
  for (const Expression& conjunct : conjuncts) {
    list.push_back(&conjunct);
  }
  return list;
}

double apply_selectivity(double row_count, std::size_t conjunct_count) {
  return std::max(row_count * std::pow(kFilterSelectivity, conjunct_count),
                  std::min(row_count, 2.0));
}

AccessPath choose_access_path(const TableScan& scan, const ConjunctList& conjuncts,
                              const OrderRequest& order) {
  const ConditionList conditions = find_conditions(scan, conjuncts);
  absl::InlinedVector<AccessPath, 2> paths;
  // The result is the same on every path, and the most selective one gives the best estimate.
  double row_count = 2 * kTableRowCount;
  for (const IndexSchema& index : scan.table->indexes) {
    if (!is_usable(scan, index, conjuncts)) continue;
    const AccessPath& path = paths.emplace_back(match_index(scan, index, conditions));
    row_count = std::min(row_count, apply_selectivity(estimate_scanned_rows(path),
                                                      conjuncts.size() - count_conditions(path)));
  }
  const auto get_total_cost = [&](const AccessPath& path) {
    const bool needs_sort = !order.keys.empty() && !path.estimate.is_ordered;
    return path.estimate.cost + (needs_sort ? kSortCostPerRow * row_count : 0);
  };
  for (AccessPath& path : paths) {
    const double row_cost = path.index->is_clustered() ? 1 : kSecondaryRowCost;
    double scanned_row_count = estimate_scanned_rows(path);
    const auto direction = OrderMatcher(scan, conditions, order).match_path(path);
    const bool is_ordered = !order.keys.empty() && (direction || row_count == 1);
    if (is_ordered && order.is_limited) {
      scanned_row_count *= std::min(1.0, kLimitedRowCount / row_count);
    }
    path.direction = direction.value_or(ScanDirection::kForward);
    path.estimate = {row_count, kSearchCost + scanned_row_count * row_cost, is_ordered};
  }
  return *std::ranges::min_element(paths, {}, get_total_cost);
}

void apply_access_path(const AccessPath& path, TableScan& scan,
                       std::vector<Expression>& conjuncts) {
  scan.index = path.index;
  scan.direction = path.direction;
  scan.prefix.reserve(path.prefix.size());
  for (const IndexCondition& condition : path.prefix) {
    scan.prefix.push_back(make_search_key(condition));
  }
  scan.lower = make_bound(path.lower);
  scan.upper = make_bound(path.upper);
  conjuncts = plan::take_elements(
      conjuncts, [&](const Expression& conjunct) { return !is_enforced(path, conjunct); });
}

}  // namespace quorate::planner
