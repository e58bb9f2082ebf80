#include "sql/planner/access_path.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/check.h"
#include "sql/plan/vector_operations.h"
#include "sql/planner/partition_pruning.h"
#include "sql/planner/time_bound.h"

namespace quorate::planner {
namespace {

using plan::ComparisonOperator;
using plan::TableScan;
using Kind = IndexCondition::Kind;
using Alternatives = std::vector<ConditionList>;

constexpr double kSearchCost = 3;
// A row found in a secondary index is then searched for in the clustered index.
constexpr double kSecondaryRowCost = 1 + kSearchCost;
constexpr double kEqualitySelectivity = 0.1;
constexpr double kBoundSelectivity = 0.2;
// In many columns most values are NULL, so a search for it only just beats a scan of the table.
constexpr double kNullSelectivity = 0.2;
constexpr double kFilterSelectivity = 0.25;
// Of an equality that no index serves.
constexpr double kEqualityFilterSelectivity = 0.005;

// Returns nullptr for an index without expressions.
const plan::BoundIndex* find_bound_index(const TableScan& scan, const IndexSchema& index) {
  const auto bound = std::ranges::find(scan.bound_indexes, &index, &plan::BoundIndex::index);
  return bound == scan.bound_indexes.end() ? nullptr : &*bound;
}

// Returns whether the index has an entry for every row that satisfies conjuncts.
bool is_usable(const TableScan& scan, const IndexSchema& index, const ConjunctList& conjuncts) {
  const plan::BoundIndex* bound = find_bound_index(scan, index);
  if (bound == nullptr) return index.is_readable && !index.has_expressions();
  return std::ranges::all_of(bound->predicate, [&](const Expression& required) {
    return is_implied(required, conjuncts);
  });
}

// Finds the part of one index that conditions restrict a scan to.
class IndexMatcher {
 public:
  IndexMatcher(const TableScan& scan, const IndexSchema& index) : scan_(scan), index_(index) {}

  [[nodiscard]] AccessPath match_conditions(const ConditionList& conditions,
                                            std::span<const Alternatives> disjunctions) const {
    AccessPath path{.index = &index_};
    while (const IndexCondition* key = find_key(conditions, path.prefix.size())) {
      path.prefix.push_back(*key);
    }
    const std::size_t position = path.prefix.size();
    if (position == index_.columns.size()) return path;
    path.lower = find_bound(conditions, disjunctions, position, ComparisonOperator::kGreater);
    path.upper = find_bound(conditions, disjunctions, position, ComparisonOperator::kLess);
    path.excludes_null = !path.lower && !path.upper &&
                         !scan_.table->get_key_column(index_.columns[position]).is_not_null &&
                         find_condition(conditions, position, [](const IndexCondition& condition) {
                           return condition.kind == Kind::kIsNotNull;
                         }) != nullptr;
    return path;
  }

 private:
  // Returns whether comparison holds for nothing but equal values and those on the side of strict.
  static bool is_within(ComparisonOperator comparison, ComparisonOperator strict) {
    return (static_cast<unsigned>(comparison) & static_cast<unsigned>(commute_operator(strict))) ==
           0;
  }

  [[nodiscard]] bool is_on_column(const IndexCondition& condition, std::size_t position) const {
    if (position == index_.columns.size() ||
        condition.column_index != index_.columns[position].column_index) {
      return false;
    }
    if (condition.key == nullptr) return true;
    const Expression& key = find_bound_index(scan_, index_)->keys[position];
    return key.type.id == condition.key->type.id && is_equivalent(key, *condition.key);
  }

  template <typename Predicate>
  [[nodiscard]] const IndexCondition* find_condition(const ConditionList& conditions,
                                                     std::size_t position,
                                                     Predicate predicate) const {
    const auto* found = std::ranges::find_if(conditions, [&](const IndexCondition& condition) {
      return is_on_column(condition, position) && predicate(condition);
    });
    return found == conditions.end() ? nullptr : found;
  }

  [[nodiscard]] const IndexCondition* find_key(const ConditionList& conditions,
                                               std::size_t position) const {
    const IndexCondition* key =
        find_condition(conditions, position, std::mem_fn(&IndexCondition::fixes_value));
    if (key != nullptr) return key;
    return find_condition(conditions, position, [](const IndexCondition& condition) {
      return condition.kind == Kind::kList;
    });
  }

  // strict is kGreater for the lower bound, and kLess for the upper one.
  [[nodiscard]] std::optional<PathBound> find_bound(const ConditionList& conditions,
                                                    std::span<const Alternatives> disjunctions,
                                                    std::size_t position,
                                                    ComparisonOperator strict) const {
    const IndexCondition* single =
        find_condition(conditions, position, [&](const IndexCondition& condition) {
          return (condition.kind == Kind::kComparison || condition.kind == Kind::kTimeComparison) &&
                 is_within(condition.comparison, strict);
        });
    for (const Alternatives& alternatives : disjunctions) {
      const std::vector<const Expression*> values = find_row_bound(alternatives, position, strict);
      if (values.size() <= (single == nullptr ? 0 : 1)) continue;
      return PathBound{{.value = values[0]}, {values.begin() + 1, values.end()}};
    }
    if (single == nullptr) return std::nullopt;
    return PathBound{.condition = *single};
  }

  // Returns an inclusive bound on the columns from position on that every alternative implies. A
  // row comparison (a, b) > (x, y) is bound as a > x OR a = x AND b > y, which gives x and y.
  [[nodiscard]] std::vector<const Expression*> find_row_bound(const Alternatives& alternatives,
                                                              std::size_t first_position,
                                                              ComparisonOperator strict) const {
    std::vector<const Expression*> values;
    // An alternative is satisfied once it has a strict comparison with one of values.
    std::vector<bool> is_satisfied(alternatives.size());
    for (std::size_t position = first_position;
         position < index_.columns.size() &&
         index_.columns[position].is_descending == index_.columns[first_position].is_descending;
         ++position) {
      const Expression* value = nullptr;
      const auto implies_bound = [&](const IndexCondition& condition) {
        return condition.kind == Kind::kComparison && is_within(condition.comparison, strict) &&
               (value == nullptr || is_equivalent(*value, *condition.value));
      };
      for (std::size_t index = 0; index < alternatives.size(); ++index) {
        if (is_satisfied[index]) continue;
        const IndexCondition* match = find_condition(alternatives[index], position, implies_bound);
        if (match == nullptr) return values;
        value = match->value;
        is_satisfied[index] = match->comparison == strict;
      }
      if (value == nullptr) break;
      values.push_back(value);
    }
    return values;
  }

  const TableScan& scan_;
  const IndexSchema& index_;
};

std::size_t count_keys(const AccessPath& path, Kind kind) {
  return std::ranges::count(path.prefix, kind, &IndexCondition::kind);
}

// Returns how many combinations of list elements are searched for. The length of a single list is
// capped, because the tables for which long lists are written are larger than kTableRowCount.
double estimate_search_count(const AccessPath& path) {
  double search_count = 1;
  for (const IndexCondition& key : path.prefix) {
    if (key.kind != Kind::kList) continue;
    search_count *= key.value->is(plan::Construct::kArray)
                        ? static_cast<double>(key.value->operands.size())
                        : kListLength;
  }
  return count_keys(path, Kind::kList) > 1 ? search_count : std::min(search_count, kListLength);
}

double estimate_scanned_rows(const AccessPath& path) {
  const std::size_t null_count = count_keys(path, Kind::kIsNull);
  const std::size_t value_count = path.prefix.size() - null_count;
  double row_count = path.index->is_unique() && null_count == 0 ? 1 : kRowsPerKey;
  if (value_count == 0 || path.prefix.size() < path.index->columns.size()) {
    row_count = kTableRowCount * std::pow(kEqualitySelectivity, value_count) *
                std::pow(kNullSelectivity, null_count);
    if (path.lower) row_count *= kBoundSelectivity;
    if (path.upper) row_count *= kBoundSelectivity;
    if (!path.index->predicate_sql.empty()) row_count *= kEqualitySelectivity;
    row_count += kRowsPerKey;
  }
  return row_count * estimate_search_count(path);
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
             condition.fixes_value();
    });
  }

  [[nodiscard]] bool can_be_null(std::uint16_t column_index) const {
    if (column_index == IndexColumn::kExpression) return true;
    return !request_.ignores_nulls && !scan_.table->columns[column_index].is_not_null &&
           std::ranges::count(conditions_, column_index, &IndexCondition::column_index) == 0;
  }

  bool match_columns(const IndexSchema& index) {
    for (std::size_t position = 0; position < index.columns.size(); ++position) {
      const std::optional<Slot> slot = find_slot(index, position);
      if (!slot || !match_column(index.columns[position], *slot)) return false;
    }
    return true;
  }

  // Returns the slot that has the value of a column of index.
  [[nodiscard]] std::optional<Slot> find_slot(const IndexSchema& index,
                                              std::size_t position) const {
    const IndexColumn& column = index.columns[position];
    if (!column.expression) return scan_.first_slot + column.column_index;
    for (const plan::Assignment* key : request_.computed_keys) {
      if (is_equivalent(key->value, find_bound_index(scan_, index)->keys[position])) {
        return key->slot;
      }
    }
    return std::nullopt;
  }

  bool match_column(const IndexColumn& column, Slot slot) {
    if (is_constant(slot) || matched_slots_.contains(slot)) return true;
    const auto has_slot = [&](const plan::SortKey& key) { return key.column.slot == slot; };
    const auto key = std::ranges::find_if(remaining_keys_, has_slot);
    if (key == remaining_keys_.end()) return false;
    const TypeId type = scan_.table->get_key_column(column).type.id;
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

plan::SearchKey make_search_key(const IndexCondition& condition) {
  if (condition.kind == Kind::kIsNull) return {.kind = plan::SearchKey::Kind::kNull};
  plan::SearchKey key{
      condition.kind == Kind::kList ? plan::SearchKey::Kind::kList : plan::SearchKey::Kind::kValue,
      *condition.value};
  if (condition.value == condition.conjunct) {
    std::get<plan::SubqueryReference>(key.value.node).kind = plan::SubqueryReference::Kind::kArray;
    key.value.operands.clear();
  }
  return key;
}

std::optional<plan::SearchBound> make_bound(const TableScan& scan,
                                            const std::optional<PathBound>& bound) {
  if (!bound) return std::nullopt;
  const IndexCondition& condition = bound->condition;
  plan::SearchBound result{.values = {*condition.value},
                           .is_inclusive = condition.comparison != ComparisonOperator::kLess &&
                                           condition.comparison != ComparisonOperator::kGreater};
  if (condition.kind == Kind::kTimeComparison) {
    const ColumnSchema& column =
        scan.table->get_key_column(scan.index->columns[scan.prefix.size()]);
    result.values[0] = make_time_bound(*condition.value, column.type.id,
                                       condition.comparison == ComparisonOperator::kLessOrEqual);
  }
  for (const Expression* value : bound->further_values) {
    result.values.push_back(*value);
  }
  return result;
}

}  // namespace

bool is_enforced(const AccessPath& path, const Expression& conjunct) {
  return std::ranges::count(path.prefix, &conjunct, &IndexCondition::conjunct) != 0 ||
         (path.lower && path.lower->condition.conjunct == &conjunct) ||
         (path.upper && path.upper->condition.conjunct == &conjunct);
}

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

double apply_selectivity(double row_count, std::size_t conjunct_count) {
  return std::max(row_count * std::pow(kFilterSelectivity, conjunct_count),
                  std::min(row_count, 2.0));
}

AccessPaths list_access_paths(const TableScan& scan, const ConjunctList& conjuncts,
                              const OrderRequest& order, double max_row_count) {
  const ConditionList conditions = find_conditions(scan, conjuncts);
  std::vector<Alternatives> disjunctions;
  for (const Expression* conjunct : conjuncts) {
    if (conjunct->is(plan::Construct::kOr)) {
      disjunctions.push_back(find_alternatives(scan, *conjunct));
    }
  }
  AccessPaths paths;
  // The result is the same on every path, and the most selective one gives the best estimate.
  double row_count = max_row_count;
  for (const IndexSchema& index : scan.table->indexes) {
    if (!is_usable(scan, index, conjuncts)) continue;
    const AccessPath& path =
        paths.emplace_back(IndexMatcher(scan, index).match_conditions(conditions, disjunctions));
    const auto filter_count = std::ranges::count_if(
        conjuncts, [&](const Expression* conjunct) { return !is_enforced(path, *conjunct); });
    row_count = std::min(row_count, apply_selectivity(estimate_scanned_rows(path), filter_count));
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
    if (scan.partitions) path.partition_conditions = select_partition_conditions(scan, conditions);
  }
  std::ranges::sort(paths, {}, [&](const AccessPath& path) {
    return std::pair(get_total_cost(path), path.index);
  });
  AccessPath& best = paths.front();
  // Only now, because it would make every ordered scan look too long to be worth its limit.
  const auto is_equality_filter = [&](const IndexCondition& condition) {
    return condition.kind == Kind::kComparison && condition.fixes_value() &&
           !is_enforced(best, *condition.conjunct);
  };
  if (std::ranges::any_of(conditions, is_equality_filter)) {
    best.estimate.row_count = std::min(row_count, kTableRowCount * kEqualityFilterSelectivity);
  }
  return paths;
}

AccessPath choose_access_path(const TableScan& scan, const ConjunctList& conjuncts,
                              const OrderRequest& order, double max_row_count) {
  return std::move(list_access_paths(scan, conjuncts, order, max_row_count).front());
}

void apply_access_path(const AccessPath& path, TableScan& scan,
                       std::vector<Expression>& conjuncts) {
  CHECK(scan.index == nullptr, "the scan of table {} is already planned", scan.table->name);
  scan.index = path.index;
  scan.direction = path.direction;
  scan.prefix.reserve(path.prefix.size());
  for (const IndexCondition& condition : path.prefix) {
    scan.prefix.push_back(make_search_key(condition));
  }
  scan.lower = make_bound(scan, path.lower);
  scan.upper = make_bound(scan, path.upper);
  scan.excludes_null = path.excludes_null;
  scan.is_ordered = path.estimate.is_ordered;
  for (const IndexCondition& condition : path.partition_conditions) {
    scan.partition_conditions.push_back(make_partition_condition(scan, condition));
  }
  conjuncts = plan::take_elements(
      conjuncts, [&](const Expression& conjunct) { return !is_enforced(path, conjunct); });
}

}  // namespace quorate::planner
