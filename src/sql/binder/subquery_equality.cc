#include "sql/binder/subquery_equality.h"

#include <algorithm>
#include <boost/pfr/core.hpp>

namespace quorate::binder {
namespace {

// Compares syntax trees field by field, so that no field of a future node can be forgotten.
struct SyntaxComparator {
  const StatementState& state;
  Slot left_first_slot;
  Slot right_first_slot;

  bool operator()(const ast::ColumnReference& left, const ast::ColumnReference& right) const {
    const auto left_entry = state.resolved_slots.find(&left);
    const auto right_entry = state.resolved_slots.find(&right);
    if (left_entry == state.resolved_slots.end() || right_entry == state.resolved_slots.end()) {
      return left.table == right.table && left.column == right.column;
    }
    const Slot left_slot = left_entry->second;
    return right_entry->second == (left_slot < left_first_slot
                                       ? left_slot
                                       : left_slot - left_first_slot + right_first_slot);
  }

  template <typename Element>
  bool operator()(const std::vector<Element>& left, const std::vector<Element>& right) const {
    return std::ranges::equal(left, right, *this);
  }

  template <typename... Alternatives>
  bool operator()(const std::variant<Alternatives...>& left,
                  const std::variant<Alternatives...>& right) const {
    return left.index() == right.index() && std::visit(
                                                [&]<typename Node>(const Node& node) {
                                                  return (*this)(node, std::get<Node>(right));
                                                },
                                                left);
  }

  template <typename Node>
  bool operator()(const Node& left, const Node& right) const {
    if constexpr (std::is_aggregate_v<Node>) {
      return have_same_fields(left, right,
                              std::make_index_sequence<boost::pfr::tuple_size_v<Node>>());
    } else if constexpr (requires { *left; }) {
      return left && right ? (*this)(*left, *right) : !left && !right;
    } else {
      return left == right;
    }
  }

  template <typename Node, std::size_t... kIndexes>
  [[nodiscard]] bool have_same_fields(const Node& left, const Node& right,
                                      std::index_sequence<kIndexes...> /*indexes*/) const {
    const void* position = nullptr;
    if constexpr (requires { left.position; }) position = &left.position;
    const auto is_same_field = [&](const auto& left_field, const auto& right_field) {
      return &left_field == position || (*this)(left_field, right_field);
    };
    return (is_same_field(boost::pfr::get<kIndexes>(left), boost::pfr::get<kIndexes>(right)) &&
            ...);
  }
};

}  // namespace

bool is_same_subquery(const StatementState& state, const SubquerySource& left,
                      const SubquerySource& right) {
  return SyntaxComparator{state, left.first_slot, right.first_slot}(*left.syntax, *right.syntax);
}

}  // namespace quorate::binder
