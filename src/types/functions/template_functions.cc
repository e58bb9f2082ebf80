#include <limits>

#include "types/datetime/calendar.h"
#include "types/datetime/datetime_template.h"
#include "types/functions/registry.h"
#include "types/numeric/number_template.h"
#include "types/numeric/numeric.h"

// to_char, to_date and to_timestamp.

namespace quorate {
namespace {

using enum TypeId;

Result<std::optional<std::string>> format_datetime(const Value& value, std::string_view format,
                                                   const Call& call) {
  const TypeId type = call.signature.argument_types.front();
  if (format.empty()) return std::nullopt;
  if (type == kInterval) return TRY(format_with_template(value.get_interval(), format));
  if (!is_finite_timestamp(value.get_integer())) return std::nullopt;
  return TRY(format_with_template(
      value.get_integer(), type == kTimestampTz ? &call.context.time_zone : nullptr, format));
}

Result<std::string> format_integer(std::int64_t integer, std::string_view format) {
  return format_number_with_template(make_numeric(integer), format);
}

template <typename Float>
Result<std::string> format_float(double number, std::string_view format) {
  return format_float_with_template(number, std::numeric_limits<Float>::digits10, format);
}

Result<std::int64_t> parse_datetime(std::string_view text, std::string_view format,
                                    const Call& call) {
  const std::int64_t local = TRY(parse_with_template(text, format));
  if (call.signature.result_type.id == kDate) return get_date_of(local);
  return convert_local_to_utc(local, call.context.time_zone);
}

}  // namespace

void register_template_functions(Registry& registry) {
  const auto add_to_char = [&registry](TypeIds types, FunctionPointer implementation) {
    for (const TypeId type : types) {
      registry.add_function("to_char", {type, kText}, kText, implementation, kStableFunction);
    }
  };
  add_to_char({kTimestamp, kTimestampTz, kInterval}, adapt<format_datetime>());
  add_to_char({kInt4, kInt8}, adapt<format_integer>());
  add_to_char({kNumeric}, adapt<format_number_with_template>());
  add_to_char({kFloat4}, adapt<format_float<float>>());
  add_to_char({kFloat8}, adapt<format_float<double>>());
  registry.add_function("to_date", {kText, kText}, kDate, adapt<parse_datetime>(), kStableFunction);
  registry.add_function("to_timestamp", {kText, kText}, kTimestampTz, adapt<parse_datetime>(),
                        kStableFunction);
}

}  // namespace quorate
