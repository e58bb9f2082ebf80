#include <array>
#include <functional>
#include <string>

#include "types/comparison.h"
#include "types/datetime/arithmetic.h"
#include "types/functions/accumulator.h"
#include "types/functions/float_arithmetic.h"
#include "types/functions/registry.h"
#include "types/integer_range.h"
#include "types/json/json_format.h"
#include "types/numeric/exact_sum.h"
#include "types/user_type.h"

namespace quorate {
namespace {

using enum TypeId;

class Count final : public Accumulator {
 public:
  Result<void> add_row(const Call& call) override {
    if (call.arguments.empty() || !call.arguments.front().is_null()) ++count_;
    return {};
  }
  [[nodiscard]] Result<Value> compute_result() const override {
    return Value::from_integer(count_);
  }

 private:
  std::int64_t count_ = 0;
};

// Combines the values with a binary function, starting from the first value. kFinish takes the
// result and the number of values.
template <FunctionPointer kCombine, auto kFinish = nullptr>
class Fold final : public StrictAccumulator<Fold<kCombine, kFinish>> {
 public:
  Result<void> add_value(const Value& value, const Call& call) {
    if (state_.is_null()) {
      state_ = value;
    } else {
      const std::array operands = {state_, value};
      state_ = TRY(kCombine({operands, call.signature, call.context}));
    }
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const {
    if constexpr (std::is_null_pointer_v<decltype(kFinish)>) {
      return state_;
    } else {
      return kFinish(state_, this->get_value_count());
    }
  }

 private:
  Value state_;
};

template <auto kCombine, auto kFinish = nullptr>
std::unique_ptr<Accumulator> create_fold() {
  return create_accumulator<Fold<adapt<kCombine>(), kFinish>>();
}

template <bool kIsMaximum>
class Extreme final : public StrictAccumulator<Extreme<kIsMaximum>> {
 public:
  // Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the later one, except for char(n).
  Result<void> add_value(const Value& value, const Call& call) {
    const TypeId type = call.signature.result_type.id;
    const std::weak_ordering order = compare_values(type, value, extreme_);
    if (extreme_.is_null() || (order == 0 ? type != kBpchar : (order > 0) == kIsMaximum)) {
      extreme_ = value;
    }
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const { return extreme_; }

 private:
  Value extreme_;
};

Result<Value> divide_numeric_sum(const Value& sum, std::int64_t count) {
  return divide_numerics(sum, make_numeric(count));
}

Result<Value> divide_interval_sum(const Value& sum, std::int64_t count) {
  return Value::from_interval(TRY(divide_interval(sum.get_interval(), static_cast<double>(count))));
}

enum class IntegerTotal : std::uint8_t { kBigintSum, kNumericSum, kAverage };

template <IntegerTotal kTotal>
class IntegerSum final : public StrictAccumulator<IntegerSum<kTotal>> {
 public:
  Result<void> add_value(const Value& value, const Call& /*call*/) {
    sum_ += value.get_integer();
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const {
    if (kTotal == IntegerTotal::kBigintSum) {
      return Value::from_integer(TRY(check_integer_range(kInt8, sum_)));
    }
    if (kTotal == IntegerTotal::kNumericSum) return make_numeric(sum_);
    return divide_numeric_sum(make_numeric(sum_), this->get_value_count());
  }

 private:
  __int128 sum_ = 0;
};

template <bool kIsAverage>
class NumericSum final : public StrictAccumulator<NumericSum<kIsAverage>> {
 public:
  Result<void> add_value(const Value& value, const Call& /*call*/) {
    sum_.add_value(value);
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const {
    const Value sum = TRY(sum_.compute_sum());
    return kIsAverage ? divide_numeric_sum(sum, this->get_value_count()) : sum;
  }

 private:
  ExactSum sum_;
};

class StringAggregate final : public StrictAccumulator<StringAggregate> {
 public:
  Result<void> add_value(const Value& value, const Call& call) {
    const Value& delimiter = call.arguments[1];
    if (get_value_count() > 1 && !delimiter.is_null()) text_ += delimiter.get_string();
    text_ += value.get_string();
    return check_value_size(text_.size());
  }
  [[nodiscard]] Result<Value> compute_from_values() const { return Value::from_string(text_); }

 private:
  std::string text_;
};

class ArrayAggregate final : public Accumulator {
 public:
  Result<void> add_row(const Call& call) override {
    byte_count_ += sizeof(Value) + elements_.emplace_back(call.arguments.front()).get_heap_size();
    TRY(check_array_size(elements_.size()));
    return check_value_size(byte_count_);
  }
  [[nodiscard]] Result<Value> compute_result() const override {
    return elements_.empty() ? Value() : Value::from_array(elements_);
  }

 private:
  std::vector<Value> elements_;
  std::size_t byte_count_ = 0;
};

// Builds an array from one argument, or an object from two.
class JsonAggregate final : public Accumulator {
 public:
  Result<void> add_row(const Call& call) override {
    const std::vector<TypeId>& types = call.signature.argument_types;
    const Value& value = call.arguments.back();
    type_ = call.signature.result_type.id;
    is_object_ = types.size() == 2;
    if (!content_.empty()) {
      const bool is_nested = !is_object_ &&
                             (is_record_type(types.back()) || is_array_type(types.back())) &&
                             !value.is_null();
      content_ += is_nested ? ", \n " : ", ";
    }
    if (is_object_) {
      if (call.arguments.front().is_null()) {
        return make_error(ErrorCode::kInvalidParameterValue, "field name must not be null");
      }
      TRY(append_as_json_key(types.front(), call.arguments.front(), call.context, content_));
      content_ += " : ";
    }
    TRY(append_as_json(types.back(), value, call.context, content_));
    return check_value_size(content_.size());
  }

  [[nodiscard]] Result<Value> compute_result() const override {
    if (content_.empty()) return Value();
    return make_json_value(type_, is_object_ ? "{ " + content_ + " }" : "[" + content_ + "]");
  }

 private:
  std::string content_;
  TypeId type_ = kJson;
  bool is_object_ = false;
};

void add_sums(Registry& registry) {
  using enum IntegerTotal;
  registry.add_aggregate("sum", {kInt2}, kInt8, create_accumulator<IntegerSum<kBigintSum>>);
  registry.add_aggregate("sum", {kInt4}, kInt8, create_accumulator<IntegerSum<kBigintSum>>);
  registry.add_aggregate("sum", {kInt8}, kNumeric, create_accumulator<IntegerSum<kNumericSum>>);
  registry.add_aggregate("sum", {kNumeric}, kNumeric, create_accumulator<NumericSum<false>>);
  registry.add_aggregate("sum", {kFloat4}, kFloat4, create_fold<add_floats<float>>);
  registry.add_aggregate("sum", {kFloat8}, kFloat8, create_fold<add_floats<double>>);
  registry.add_aggregate("sum", {kInterval}, kInterval, create_fold<add_intervals>);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    registry.add_aggregate("avg", {type}, kNumeric, create_accumulator<IntegerSum<kAverage>>);
  }
  registry.add_aggregate("avg", {kNumeric}, kNumeric, create_accumulator<NumericSum<true>>);
  registry.add_aggregate("avg", {kInterval}, kInterval,
                         create_fold<add_intervals, divide_interval_sum>);
}

}  // namespace

void register_aggregates(Registry& registry) {
  registry.add_aggregate("count", {}, kInt8, create_accumulator<Count>);
  registry.add_aggregate("count", {kAny}, kInt8, create_accumulator<Count>);
  add_sums(registry);
  for (const TypeId type :
       {kInt2, kInt4, kInt8, kOid, kXid8, kLsn, kNumeric, kFloat4, kFloat8, kText, kBpchar, kDate,
        kTime, kTimestamp, kTimestampTz, kInterval, kInet, kAnyArray, kAnyEnum}) {
    registry.add_aggregate("min", {type}, type, create_accumulator<Extreme<false>>);
    registry.add_aggregate("max", {type}, type, create_accumulator<Extreme<true>>);
  }

  registry.add_aggregate("bool_and", {kBool}, kBool, create_fold<std::logical_and<bool>{}>);
  registry.add_aggregate("every", {kBool}, kBool, create_fold<std::logical_and<bool>{}>);
  registry.add_aggregate("bool_or", {kBool}, kBool, create_fold<std::logical_or<bool>{}>);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    registry.add_aggregate("bit_and", {type}, type, create_fold<std::bit_and<std::int64_t>{}>);
    registry.add_aggregate("bit_or", {type}, type, create_fold<std::bit_or<std::int64_t>{}>);
    registry.add_aggregate("bit_xor", {type}, type, create_fold<std::bit_xor<std::int64_t>{}>);
  }

  for (const TypeId type : {kText, kBytea}) {
    registry.add_aggregate("string_agg", {type, type}, type, create_accumulator<StringAggregate>);
  }
  registry.add_aggregate("array_agg", {kAnyNonArray}, kAnyArray,
                         create_accumulator<ArrayAggregate>);
  registry.add_aggregate("json_agg", {kAnyElement}, kJson, create_accumulator<JsonAggregate>);
  registry.add_aggregate("jsonb_agg", {kAnyElement}, kJsonb, create_accumulator<JsonAggregate>);
  registry.add_aggregate("json_object_agg", {kAny, kAny}, kJson, create_accumulator<JsonAggregate>);
  registry.add_aggregate("jsonb_object_agg", {kAny, kAny}, kJsonb,
                         create_accumulator<JsonAggregate>);
}

}  // namespace quorate
