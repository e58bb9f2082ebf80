#include "sql/plan/node.h"

#include <algorithm>

namespace quorate::plan {

bool TableScan::is_point_lookup() const {
  return index->is_unique() && prefix.size() == index->columns.size() &&
         std::ranges::all_of(
             prefix, [](const SearchKey& key) { return key.kind == SearchKey::Kind::kValue; });
}

Node::Node(const Node& other)
    : inputs(other.inputs), operation_(std::make_unique<Operation>(other.get_operation())) {}

Node add_filter(Node input, std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return input;
  return make_node(Filter{.conjuncts = std::move(conjuncts)}, std::move(input));
}

Node add_projection(Node input, std::vector<Assignment> assignments) {
  if (assignments.empty()) return input;
  return make_node(Project{std::move(assignments)}, std::move(input));
}

bool BoundIndex::has_constant() const {
  const auto contains_constant = [](const Expression& expression) {
    return contains_expression(
        expression, [](const Expression& part) { return part.get_if<Constant>() != nullptr; });
  };
  return std::ranges::any_of(keys, contains_constant) ||
         std::ranges::any_of(predicate, contains_constant);
}

}  // namespace quorate::plan
