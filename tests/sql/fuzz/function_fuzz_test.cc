// Calls every function, operator and cast with values at the limits of their types. The sanitizers
// detect an overflow, and each result must have a valid text form.

#include <gtest/gtest.h>

#include <map>

#include "tests/sql/fuzz/statement_mutator.h"
#include "types/cast.h"
#include "types/functions/registry.h"
#include "types/utf8.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

constexpr int kCallsPerOverload = 150;

class FunctionFuzzTest : public testing::Test {
 protected:
  FunctionFuzzTest() {
    context_.time_zone = TimeZone::parse("Pacific/Auckland").value();
    for (const TypeInfo& type : get_all_types()) {
      if (get_scalar_type(type.id) == TypeId::kRecord) values_[type.id].emplace_back();
      if (type.category == TypeCategory::kPseudo || type.id == TypeId::kUnknown) continue;
      types_.push_back(type.id);
      values_[type.id].emplace_back();
      for (const std::string& text : list_value_texts()) {
        if (const Result<Value> value = parse_text({type.id}, text, context_)) {
          values_[type.id].push_back(*value);
        }
      }
    }
  }

  void check_result(std::string_view name, TypeId type, const Result<Value>& result) {
    if (!result) {
      EXPECT_FALSE(get_sqlstate(result.error()->code).starts_with("XX")) << name;
      return;
    }
    ++success_count_;
    EXPECT_TRUE(validate_utf8(result->is_null() ? "" : format_value(type, *result, context_)))
        << name;
  }

  void fuzz_overload(const std::string& name, const Overload& overload,
                     decltype(resolve_function) resolve) {
    // Each overload has its own generator, because their order differs between runs.
    std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
    for (int count = 0; count < kCallsPerOverload; ++count) {
      std::vector<TypeId> types = overload.parameter_types;
      for (TypeId& type : types) {
        if (!values_.contains(type))
          type = random() % 3 == 0 ? TypeId::kUnknown : types_[random() % types_.size()];
      }
      const Result<Function> function = resolve(name, types);
      if (!function) continue;
      std::vector<Value> arguments;
      for (const TypeId type : function->argument_types) {
        arguments.push_back(values_.at(type)[random() % values_.at(type).size()]);
      }
      check_result(name, function->result_type.id, function->evaluate(arguments, context_));
    }
  }

  EvaluationContext context_;
  std::vector<TypeId> types_;
  std::map<TypeId, std::vector<Value>> values_;
  int success_count_ = 0;
};

TEST_F(FunctionFuzzTest, FunctionsAndOperatorsSurviveBoundaryValues) {
  get_registry().functions.visit_overloads(
      [this](const std::string& name, const Overload& overload, bool) {
        fuzz_overload(name, overload, resolve_function);
      });
  get_registry().operators.visit_overloads(
      [this](const std::string& name, const Overload& overload, bool) {
        fuzz_overload(name, overload, resolve_operator);
      });
  EXPECT_GT(success_count_, 50'000);
}

TEST_F(FunctionFuzzTest, CastsSurviveBoundaryValues) {
  for (const auto& [source, values] : values_) {
    for (const TypeId target : types_) {
      const std::optional<Cast> cast = find_cast({source}, {target}, CastContext::kExplicit);
      if (!cast) continue;
      for (const Value& value : values) {
        check_result(format_type({source}) + " to " + format_type({target}), target,
                     cast->apply(value, context_));
      }
    }
  }
  EXPECT_GT(success_count_, 3000);
}

}  // namespace
}  // namespace quorate
