#include <algorithm>
#include <memory>
#include <vector>

#include "runtime/time_slice.h"
#include "types/array.h"
#include "types/comparison.h"
#include "types/datetime/arithmetic.h"
#include "types/datetime/calendar.h"
#include "types/functions/registry.h"
#include "types/functions/stored_rows.h"
#include "types/json/json_access.h"
#include "types/numeric/numeric.h"

namespace quorate {
namespace {

using enum TypeId;
using Generator = Result<std::unique_ptr<RowGenerator>>;

class Series final : public RowGenerator {
 public:
  Series(const Call& call, Value step, bool is_ascending)
      : type_(call.signature.result_type.id),
        zone_(type_ == kTimestampTz ? &call.context.time_zone : nullptr),
        next_(call.arguments[0]),
        stop_(call.arguments[1]),
        step_(std::move(step)),
        is_ascending_(is_ascending) {}

  Result<bool> generate_row(std::span<Value> row) override {
    if (next_.is_null()) return false;
    const std::weak_ordering order = compare_values(type_, next_, stop_);
    if (is_ascending_ ? order > 0 : order < 0) return false;
    row.front() = std::exchange(next_, TRY(add_step()));
    return true;
  }

 private:
  // Returns NULL if an integer overflows, which ends the series.
  [[nodiscard]] Result<Value> add_step() const {
    if (type_ == kNumeric) return add_numerics(next_, step_);
    if (type_ == kTimestamp || type_ == kTimestampTz) {
      return Value::from_integer(
          TRY(add_interval(next_.get_integer(), step_.get_interval(), zone_)));
    }
    std::int64_t sum = 0;
    if (__builtin_add_overflow(next_.get_integer(), step_.get_integer(), &sum)) return Value();
    return Value::from_integer(sum);
  }

  TypeId type_;
  const TimeZone* zone_;
  Value next_;
  Value stop_;
  Value step_;
  bool is_ascending_;
};

Value make_step(TypeId type, int size) {
  if (type == kNumeric) return make_numeric(size);
  return type == kInterval ? Value::from_interval({.days = size}) : Value::from_integer(size);
}

Generator create_series(const Call& call) {
  const TypeId step_type = call.signature.argument_types.back();
  if (step_type == kNumeric && !std::ranges::all_of(call.arguments, is_finite_numeric)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "the arguments of generate_series must be finite");
  }
  Value step = call.arguments.size() == 3 ? call.arguments[2] : make_step(step_type, 1);
  const std::weak_ordering direction = compare_values(step_type, step, make_step(step_type, 0));
  if (direction == 0) {
    return make_error(ErrorCode::kInvalidParameterValue, "step size cannot equal zero");
  }
  return std::make_unique<Series>(call, std::move(step), direction > 0);
}

Generator list_elements(const Call& call) {
  const std::span<const Value> elements = call.arguments[0].get_array();
  return std::make_unique<StoredRows>(std::vector(elements.begin(), elements.end()));
}

Generator list_subscripts(const Call& call) {
  std::vector<Value> subscripts;
  if (call.arguments[1].get_integer() == 1) subscripts.resize(call.arguments[0].get_array().size());
  std::ranges::generate(subscripts,
                        [next = get_lower_bound(call.signature.argument_types[0])]() mutable {
                          return Value::from_integer(next++);
                        });
  return std::make_unique<StoredRows>(std::move(subscripts));
}

Generator list_numbered_elements(const Call& call) {
  std::vector<Value> values;
  for (const Value& element : call.arguments[0].get_array()) {
    yield_if_slice_expired();
    values.push_back(element);
    values.push_back(Value::from_integer((std::ssize(values) + 1) / 2));
  }
  return std::make_unique<StoredRows>(std::move(values));
}

// Splits each element at its first "=".
Generator list_options(const Call& call) {
  std::vector<Value> values;
  for (const Value& element : call.arguments[0].get_array()) {
    if (element.is_null()) {
      return make_error(ErrorCode::kNullValueNotAllowed, "an option cannot be null");
    }
    const std::string_view text = element.get_string();
    const std::size_t separator = text.find('=');
    values.push_back(Value::from_string(text.substr(0, separator)));
    values.push_back(separator == std::string_view::npos
                         ? Value()
                         : Value::from_string(text.substr(separator + 1)));
  }
  return std::make_unique<StoredRows>(std::move(values));
}

Generator list_json_elements(const Call& call) {
  const JsonView json(call.arguments[0].get_string());
  TRY(check_json_kind(json, JsonKind::kArray));
  const std::vector<JsonView> elements = json.get_elements();
  std::vector<Value> values(elements.size());
  std::ranges::transform(elements, values.begin(), [&call](JsonView element) {
    return convert_json_part(element, call.signature.result_type.id);
  });
  return std::make_unique<StoredRows>(std::move(values));
}

// kValueType is the type of the second column, or kVoid if there is none.
template <TypeId kValueType>
Generator list_json_members(const Call& call) {
  const JsonView json(call.arguments[0].get_string());
  TRY(check_json_kind(json, JsonKind::kObject));
  std::vector<Value> values;
  for (const JsonMember& member : json.get_members()) {
    yield_if_slice_expired();
    values.push_back(Value::from_string(member.key));
    if (kValueType != kVoid) values.push_back(convert_json_part(member.value, kValueType));
  }
  return std::make_unique<StoredRows>(std::move(values));
}

template <TypeId kType>
void add_json_functions(Registry& registry) {
  const auto add_function = [&](std::string_view suffix, std::vector<SetFunctionColumn> columns,
                                Generator (*create)(const Call&)) {
    registry.add_set_function(fmt::format("{}_{}", get_type_info(kType).name, suffix), {kType},
                              std::move(columns), create);
  };
  add_function("array_elements", {{"value", kType}}, list_json_elements);
  add_function("array_elements_text", {{"value", kText}}, list_json_elements);
  add_function("object_keys", {{"", kText}}, list_json_members<kVoid>);
  add_function("each", {{"key", kText}, {"value", kType}}, list_json_members<kType>);
  add_function("each_text", {{"key", kText}, {"value", kText}}, list_json_members<kText>);
}

}  // namespace

void register_set_functions(Registry& registry) {
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    registry.add_set_function("generate_series", {type, type}, {{"", type}}, create_series);
    registry.add_set_function("generate_series", {type, type, type}, {{"", type}}, create_series);
  }
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry.add_set_function("generate_series", {type, type, kInterval}, {{"", type}},
                              create_series);
  }
  registry.add_set_function("unnest", {kAnyArray}, {{"", kAnyElement}}, list_elements);
  registry.add_set_function("generate_subscripts", {kAnyArray, kInt4}, {{"", kInt4}},
                            list_subscripts);
  registry.add_set_function("pg_options_to_table", {kTextArray},
                            {{"option_name", kText}, {"option_value", kText}}, list_options);
  add_json_functions<kJson>(registry);
  add_json_functions<kJsonb>(registry);

  // The JDBC driver calls this.
  registry.add_set_function("_pg_expandarray", {kAnyArray}, {{"x", kAnyElement}, {"n", kInt4}},
                            list_numbered_elements);
}

}  // namespace quorate
