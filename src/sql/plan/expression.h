#pragma once

#include <absl/functional/function_ref.h>

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/system_objects.h"
#include "types/function.h"
#include "types/value.h"

namespace quorate::plan {

// An index into the one array of values that an execution has. Every column and intermediate
// result of a statement has its own slot, so a join copies nothing, and a correlated reference is
// an ordinary one.
using Slot = std::uint32_t;
using SlotSet =
    boost::container::flat_set<Slot, std::less<>, boost::container::small_vector<Slot, 16>>;

// Maps a slot to another that it counts as.
using SlotAliases = std::map<Slot, Slot>;

[[nodiscard]] bool is_subset(const SlotSet& subset, const SlotSet& superset);
[[nodiscard]] bool has_intersection(const SlotSet& left, const SlotSet& right);
[[nodiscard]] bool has_slot_in_range(const SlotSet& slots, Slot first_slot, std::size_t slot_count);
void add_slots(const SlotSet& source, SlotSet& target);

struct Constant {
  Value value;
};

struct SlotReference {
  Slot slot = 0;
};

struct ParameterReference {
  // Zero-based.
  std::uint32_t index = 0;
  // Stands for a literal, or for the result of a LiteralCast.
  bool is_literal = false;
};

// A function, an operator or one step of a cast.
struct FunctionCall {
  std::shared_ptr<const Function> function;
  // For EXPLAIN. Empty for a cast.
  std::string name;
};

struct SystemCall {
  const SystemFunction* function = nullptr;
  // Null for a built-in function.
  std::shared_ptr<const SystemFunction> owner{};
};

// Each value is the set of orderings that satisfy the operator: less 1, equal 2, greater 4.
enum class ComparisonOperator : std::uint8_t {
  kLess = 1,
  kEqual = 2,
  kLessOrEqual = 3,
  kGreater = 4,
  kNotEqual = 5,
  kGreaterOrEqual = 6,
};

[[nodiscard]] inline bool satisfies_operator(ComparisonOperator comparison,
                                             std::weak_ordering order) {
  const unsigned ordering_bit = 1U << (1 + int{std::is_gt(order)} - int{std::is_lt(order)});
  return (static_cast<unsigned>(comparison) & ordering_bit) != 0;
}

// Returns the operator that gives the same result for swapped operands.
[[nodiscard]] ComparisonOperator commute_operator(ComparisonOperator comparison);
[[nodiscard]] std::string_view get_operator_name(ComparisonOperator comparison);

// Compares two values that are both ordered, hashed and key-encoded as type.
struct Comparison {
  ComparisonOperator comparison = ComparisonOperator::kEqual;
  TypeId type = TypeId::kUnknown;

  bool operator==(const Comparison&) const = default;
};

// A boolean operator.
using Predicate = std::variant<Comparison, FunctionCall>;

// Returns nullptr unless predicate is an equality Comparison.
[[nodiscard]] const Comparison* get_equality(const Predicate& predicate);

// `operands[0] predicate ANY (operands[1])`
struct ArrayComparison {
  Predicate predicate;
  bool is_all = false;
  // The array is in compare_values order. Requires a membership test.
  bool is_sorted = false;

  // Returns the compared type if this is a membership test: `= ANY` or `<> ALL`.
  [[nodiscard]] std::optional<TypeId> get_membership_type() const;
};

struct SubqueryReference {
  // The operands of kAny and kAll are compared with the columns of each row, and a row matches if
  // all of predicates hold.
  enum class Kind : std::uint8_t { kScalar, kExists, kArray, kAny, kAll };

  Kind kind = Kind::kScalar;
  // An index into Plan::subqueries.
  std::uint32_t index = 0;
  // The index of the first subquery that is written alike and has the same meaning.
  std::uint32_t original_index = 0;
  std::vector<Predicate> predicates;
  // The slots of enclosing queries that the subquery reads. Without any, it runs at most once.
  std::vector<Slot> outer_slots;
  bool has_volatile_call = false;
  // Several branches of a UNION ALL have a copy of this reference, and must see the same rows.
  bool is_shared = false;

  // A multiple-column assignment has a kScalar reference for each column. The one that is evaluated
  // first runs the subquery, and the others reuse its row.
  bool reuses_row = false;
  std::uint16_t column_index = 0;
};

// Evaluates its operand at most once in an execution.
struct CachedValue {
  std::uint32_t index = 0;
  // The operand is an array, which is stored in the compare_values order of this type.
  std::optional<TypeId> sorted_element_type;
};

enum class Construct : std::uint8_t {
  kAnd,
  kOr,
  kNot,
  kIsNull,
  kIsTrue,
  // Both operands have the same comparable type.
  kIsDistinct,
  // WHEN and THEN pairs, then the ELSE value.
  kCase,
  kCoalesce,
  kGreatest,
  kLeast,
  kArray,
  // Evaluates operands[1], in which kSubject stands for the value of operands[0].
  kLet,
  kSubject,
};

// Of two operands, the one with the later collation determines that of their operation.
enum class Collation : std::uint8_t { kDefault, kC, kExplicitDefault, kExplicitC };

// A typed expression with resolved names. A cast that leaves the value unchanged only sets type.
struct Expression {
  std::variant<Constant, SlotReference, ParameterReference, FunctionCall, SystemCall, Comparison,
               ArrayComparison, SubqueryReference, CachedValue, Construct>
      node;
  Type type;
  std::vector<Expression> operands;
  // For errors; see ast.h.
  int position = 0;
  // Only the binder uses it; see binder/collation.h.
  Collation collation = Collation::kDefault;

  template <typename Node>
  [[nodiscard]] const Node* get_if() const {
    return std::get_if<Node>(&node);
  }

  [[nodiscard]] bool is_constant_or_parameter() const {
    return get_if<Constant>() != nullptr || get_if<ParameterReference>() != nullptr;
  }

  [[nodiscard]] bool is(Construct construct) const {
    const auto* actual = get_if<Construct>();
    return actual != nullptr && *actual == construct;
  }
};

inline constexpr Type kBooleanType{TypeId::kBool};

template <typename... Operands>
Expression make_expression(decltype(Expression::node) node, Type type, Operands... operands) {
  Expression expression{.node = std::move(node), .type = type};
  expression.operands.reserve(sizeof...(operands));
  (expression.operands.push_back(std::move(operands)), ...);
  return expression;
}

inline Expression make_slot_reference(Slot slot, Type type, Collation collation) {
  return {.node = SlotReference{slot}, .type = type, .collation = collation};
}

inline Expression make_negation(Expression operand) {
  return make_expression(Construct::kNot, kBooleanType, std::move(operand));
}

// Returns whether predicate holds for expression or any expression inside it.
[[nodiscard]] bool contains_expression(const Expression& expression,
                                       absl::FunctionRef<bool(const Expression&)> predicate);

[[nodiscard]] bool has_subquery(const Expression& expression);

// Returns whether two evaluations on the same slots can differ, or have a side effect.
[[nodiscard]] bool is_volatile(const Expression& expression);
// The same, without regard to the operands.
[[nodiscard]] bool is_volatile_node(const Expression& expression);

// Returns whether the expressions are written alike, as GROUP BY and DISTINCT require.
[[nodiscard]] bool is_equivalent(const Expression& left, const Expression& right);
[[nodiscard]] bool is_equivalent_with_aliases(const Expression& left, const Expression& right,
                                              const SlotAliases& aliases);
[[nodiscard]] bool are_equivalent(std::span<const Expression> left,
                                  std::span<const Expression> right);

void add_read_slots(const Expression& expression, SlotSet& slots);
void add_read_slots(std::span<const Expression> expressions, SlotSet& slots);
[[nodiscard]] SlotSet get_read_slots(const Expression& expression);

// Appends the operands of nested ANDs, or else condition itself.
void append_conjuncts(Expression condition, std::vector<Expression>& conjuncts);

}  // namespace quorate::plan
