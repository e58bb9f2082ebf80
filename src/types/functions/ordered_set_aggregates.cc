#include <cmath>
#include <vector>

#include "types/comparison.h"
#include "types/functions/accumulator.h"
#include "types/functions/registry.h"

// The aggregates of WITHIN GROUP. Each receives its values already sorted, and a percentile takes
// its fraction as a second argument.

namespace quorate {
namespace {

using enum TypeId;

Result<Value> apply_operator(std::string_view name, TypeId left_type, const Value& left,
                             TypeId right_type, const Value& right) {
  EvaluationContext context;
  return TRY(resolve_operator(name, std::array{left_type, right_type}))
      .evaluate(std::array{left, right}, context);
}

template <bool kInterpolates>
class Percentile final : public StrictAccumulator<Percentile<kInterpolates>> {
 public:
  Result<void> add_value(const Value& value, const Call& call) {
    type_ = call.signature.result_type.id;
    fraction_ = call.arguments[1];
    values_.push_back(value);
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const {
    if (fraction_.is_null()) return Value();
    const double fraction = fraction_.get_float();
    if (std::isnan(fraction) || fraction < 0 || fraction > 1) {
      return make_error(ErrorCode::kNumericValueOutOfRange,
                        "percentile value {} is not between 0 and 1", fraction);
    }
    const auto count = static_cast<double>(values_.size());
    if (!kInterpolates) return get_value(std::max(std::ceil(fraction * count) - 1, 0.0));
    const double position = fraction * (count - 1);
    const Value& lower = get_value(std::floor(position));
    const Value& upper = get_value(std::ceil(position));
    const double weight = position - std::floor(position);
    if (weight == 0) return lower;
    if (type_ == kFloat8) {
      return Value::from_float(lower.get_float() +
                               (weight * (upper.get_float() - lower.get_float())));
    }
    const Value distance = TRY(apply_operator("-", type_, upper, type_, lower));
    const Value offset =
        TRY(apply_operator("*", type_, distance, kFloat8, Value::from_float(weight)));
    return apply_operator("+", type_, offset, type_, lower);
  }

 private:
  [[nodiscard]] const Value& get_value(double index) const {
    return values_[static_cast<std::size_t>(index)];
  }

  TypeId type_ = kUnknown;
  Value fraction_;
  std::vector<Value> values_;
};

class Mode final : public StrictAccumulator<Mode> {
 public:
  Result<void> add_value(const Value& value, const Call& call) {
    if (std::is_neq(compare_values(call.signature.result_type.id, value, current_))) {
      current_ = value;
      current_count_ = 0;
    }
    if (++current_count_ > mode_count_) {
      mode_ = current_;
      mode_count_ = current_count_;
    }
    return {};
  }

  [[nodiscard]] Result<Value> compute_from_values() const { return mode_; }

 private:
  Value current_;
  std::int64_t current_count_ = 0;
  Value mode_;
  std::int64_t mode_count_ = 0;
};

}  // namespace

void register_ordered_set_aggregates(Registry& registry) {
  for (const TypeId type : {kFloat8, kInterval}) {
    registry.add_aggregate("_percentile_cont_agg", {type, kFloat8}, type,
                           create_accumulator<Percentile<true>>);
  }
  registry.add_aggregate("_percentile_disc_agg", {kAnyElement, kFloat8}, kAnyElement,
                         create_accumulator<Percentile<false>>);
  registry.add_aggregate("_mode_agg", {kAnyElement}, kAnyElement, create_accumulator<Mode>);
}

}  // namespace quorate
