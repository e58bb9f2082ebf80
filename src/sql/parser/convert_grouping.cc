#include <algorithm>

#include "sql/parser/convert.h"

namespace quorate {
namespace {

// Each set costs a copy of every row, and binding compares each key with every other in each set.
constexpr std::size_t kMaxGroupingSets = 256;
constexpr std::size_t kMaxGroupingSetKeys = 256;

// Each set lists indexes into ast::Select::group_by.
using GroupingSets = std::vector<std::vector<std::size_t>>;

Result<void> check_set_count(std::size_t set_count) {
  if (set_count <= kMaxGroupingSets) return {};
  return make_error(ErrorCode::kStatementTooComplex, "GROUP BY has more than {} grouping sets",
                    kMaxGroupingSets);
}

// Returns the union of each set of left with each set of right.
Result<GroupingSets> multiply_sets(const GroupingSets& left, const GroupingSets& right) {
  TRY(check_set_count(left.size() * right.size()));
  GroupingSets product;
  for (const std::vector<std::size_t>& first : left) {
    for (const std::vector<std::size_t>& second : right) {
      std::ranges::copy(second, std::back_inserter(product.emplace_back(first)));
    }
  }
  return product;
}

Result<GroupingSets> convert_element(const Node* node, std::vector<ast::Expression>& keys,
                                     int depth);

Result<GroupingSets> convert_elements(const List* nodes, std::vector<ast::Expression>& keys,
                                      int depth) {
  GroupingSets sets(1);
  for (const Node* node : get_elements(nodes)) {
    sets = TRY(multiply_sets(sets, TRY(convert_element(node, keys, depth))));
  }
  return sets;
}

Result<GroupingSets> convert_grouping_set(const GroupingSet& node,
                                          std::vector<ast::Expression>& keys, int depth) {
  GroupingSets sets(node.kind == GROUPING_SET_SETS ? 0 : 1);
  for (const Node* element : get_elements(node.content)) {
    GroupingSets added = TRY(convert_element(element, keys, depth));
    if (node.kind == GROUPING_SET_ROLLUP) added = TRY(multiply_sets({sets.back()}, added));
    if (node.kind == GROUPING_SET_CUBE) added = TRY(multiply_sets(sets, added));
    sets.insert(sets.end(), added.begin(), added.end());
    TRY(check_set_count(sets.size()));
  }
  return sets;
}

Result<GroupingSets> convert_element(const Node* node, std::vector<ast::Expression>& keys,
                                     int depth) {
  TRY(check_depth(++depth));
  if (get_tag(node) == T_GroupingSet) {
    return convert_grouping_set(cast_node<GroupingSet>(node), keys, depth);
  }
  // An explicit ROW is one key.
  if (get_tag(node) == T_RowExpr && cast_node<RowExpr>(node).row_format == COERCE_IMPLICIT_CAST) {
    return convert_elements(cast_node<RowExpr>(node).args, keys, depth);
  }
  keys.push_back(TRY(convert_expression(node, depth)));
  if (keys.size() > kMaxGroupingSetKeys) {
    return make_error(ErrorCode::kStatementTooComplex, "grouping sets have more than {} keys",
                      kMaxGroupingSetKeys);
  }
  return GroupingSets{{keys.size() - 1}};
}

}  // namespace

Result<void> convert_group_by(const SelectStmt& node, ast::Select& select, int depth) {
  if (std::ranges::none_of(get_elements(node.groupClause),
                           [](const Node* element) { return get_tag(element) == T_GroupingSet; })) {
    select.group_by = TRY(convert_expressions(node.groupClause, depth));
    return {};
  }
  if (node.groupDistinct) return make_unsupported_error("GROUP BY DISTINCT with grouping sets");
  select.grouping_sets = TRY(convert_elements(node.groupClause, select.group_by, depth));
  return {};
}

}  // namespace quorate
