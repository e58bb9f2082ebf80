#include "sql/plan/implication.h"

#include <algorithm>
#include <optional>

#include "runtime/time_slice.h"
#include "types/comparison.h"
#include "types/key_encoding.h"

namespace quorate::plan {
namespace {

// A constant, or a value directly below or above it.
struct Sample {
  const Value* constant = nullptr;
  std::weak_ordering side = std::weak_ordering::equivalent;
};

// `subject comparison ANY (constants)` or its negation. It is never true for a NULL subject.
struct ConstantTest {
  const Expression* subject = nullptr;
  Comparison comparison;
  std::vector<Value> constants;
  bool is_negated = false;

  [[nodiscard]] bool accepts_sample(Sample sample) const {
    yield_if_slice_expired();
    return is_negated != std::ranges::any_of(constants, [&](const Value& constant) {
             const std::weak_ordering order =
                 compare_values(comparison.type, *sample.constant, constant);
             return satisfies_operator(comparison.comparison,
                                       std::is_eq(order) ? sample.side : order);
           });
  }
};

std::optional<ConstantTest> match_list_test(const Expression& condition,
                                            const ArrayComparison& list) {
  const auto* comparison = std::get_if<Comparison>(&list.predicate);
  const auto* array = condition.operands[1].get_if<Constant>();
  if (comparison == nullptr || array == nullptr || array->value.is_null()) return std::nullopt;
  const std::span<const Value> elements = array->value.get_array();
  if (elements.empty() || std::ranges::any_of(elements, &Value::is_null)) return std::nullopt;
  ConstantTest test{
      condition.operands.data(), *comparison, {elements.begin(), elements.end()}, list.is_all};
  if (list.is_all) {
    test.comparison.comparison =
        static_cast<ComparisonOperator>(static_cast<unsigned>(comparison->comparison) ^ 7U);
  }
  return test;
}

ConstantTest make_constant_test(const Expression& condition) {
  if (condition.is(Construct::kNot)) {
    ConstantTest test = make_constant_test(condition.operands[0]);
    test.is_negated = !test.is_negated;
    return test;
  }
  if (const auto* list = condition.get_if<ArrayComparison>()) {
    if (std::optional<ConstantTest> test = match_list_test(condition, *list)) return *test;
  }
  if (const auto* comparison = condition.get_if<Comparison>()) {
    for (const std::size_t side : {0U, 1U}) {
      const auto* constant = condition.operands[1 - side].get_if<Constant>();
      if (constant == nullptr || constant->value.is_null()) continue;
      const ComparisonOperator direction =
          side == 0 ? comparison->comparison : commute_operator(comparison->comparison);
      return {&condition.operands[side], {direction, comparison->type}, {constant->value}};
    }
  }
  return {&condition, {.type = TypeId::kBool}, {Value::from_bool(true)}};
}

// The result of every test is the same for all values between two adjacent constants.
std::vector<Sample> list_samples(std::span<const ConstantTest> tests) {
  static const std::array kBooleans{Value::from_bool(false), Value::from_bool(true)};
  if (tests[0].comparison.type == TypeId::kBool) return {{&kBooleans.front()}, {&kBooleans.back()}};
  std::vector<Sample> samples;
  for (const ConstantTest& test : tests) {
    for (const Value& constant : test.constants) {
      samples.insert(samples.end(), {{&constant, std::weak_ordering::less},
                                     {&constant},
                                     {&constant, std::weak_ordering::greater}});
    }
  }
  return samples;
}

}  // namespace

bool implies_condition(std::span<const Expression> conjuncts, const Expression& required) {
  const ConstantTest conclusion = make_constant_test(required);
  const bool is_null_test =
      required.is(Construct::kNot) && required.operands[0].is(Construct::kIsNull);
  std::vector<ConstantTest> tests{conclusion};
  for (const Expression& conjunct : conjuncts) {
    ConstantTest test = make_constant_test(conjunct);
    if (is_equivalent(conjunct, required) ||
        (is_null_test && is_equivalent(*test.subject, required.operands[0].operands[0]))) {
      return true;
    }
    if (is_equivalent(*test.subject, *conclusion.subject) &&
        have_same_key_encoding(test.comparison.type, conclusion.comparison.type)) {
      tests.push_back(std::move(test));
    }
  }
  const std::span premises = std::span(tests).subspan(1);
  return !premises.empty() && std::ranges::all_of(list_samples(tests), [&](Sample sample) {
    const auto accepts_sample = [&](const ConstantTest& test) {
      return test.accepts_sample(sample);
    };
    return accepts_sample(conclusion) || !std::ranges::all_of(premises, accepts_sample);
  });
}

}  // namespace quorate::plan
