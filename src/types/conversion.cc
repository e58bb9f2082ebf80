#include "types/conversion.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "types/datetime/calendar.h"
#include "types/formats/float_format.h"
#include "types/formats/network_format.h"
#include "types/functions/adapter.h"
#include "types/integer_range.h"
#include "types/json/json_view.h"
#include "types/numeric/numeric.h"
#include "types/numeric/numeric_format.h"
#include "types/representation.h"
#include "types/routine_signature.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using enum TypeId;
using enum CastContext;

// Each converts implicitly to those after it, and by assignment to those before it.
constexpr std::array kNumberTypes = {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8};

TypeId get_source(const Call& call) {
  return call.signature.argument_types.front();
}

TypeId get_target(const Call& call) {
  return call.signature.result_type.id;
}

Result<Value> convert_through_text(const Value& value, const Call& call) {
  // As in PostgreSQL, the input function gets the typmod only for an interval literal and a domain.
  const bool is_interval_literal = get_target(call) == kInterval && get_source(call) == kUnknown;
  const Type target = is_interval_literal || call.signature.result_type.is_domain()
                          ? call.signature.result_type.get_base_type()
                          : Type{get_target(call)};
  return parse_text(target, format_value(get_source(call), value, call.context), call.context);
}

Result<std::int64_t> narrow_integer(std::int64_t integer, const Call& call) {
  return check_integer_range(get_target(call), integer);
}

double convert_integer_to_float(std::int64_t integer, const Call& call) {
  return get_target(call) == kFloat4 ? static_cast<float>(integer) : static_cast<double>(integer);
}

Result<std::int64_t> round_float_to_integer(double number, const Call& call) {
  if (!(std::abs(number) < 0x1p64)) return make_out_of_range_error(get_target(call));
  return check_integer_range(get_target(call), static_cast<__int128>(std::rint(number)));
}

Result<double> narrow_float(double number) {
  const auto narrowed = static_cast<float>(number);
  if ((std::isinf(narrowed) && !std::isinf(number)) || (narrowed == 0 && number != 0)) {
    return make_out_of_range_error(kFloat4);
  }
  return narrowed;
}

// Keeps only the digits that every value of the float type has.
Result<Value> convert_float_to_numeric(double number, const Call& call) {
  std::string text;
  append_float(get_source(call), number, 0, text);
  return parse_numeric(text);
}

Result<std::int64_t> round_numeric_to_integer(const Value& number, const Call& call) {
  if (!is_finite_numeric(number)) {
    return make_error(ErrorCode::kFeatureNotSupported, "cannot convert {} to {}",
                      format_value(kNumeric, number, call.context),
                      format_type({get_target(call)}));
  }
  const std::optional<std::int64_t> integer = convert_numeric_to_integer(number);
  if (!integer) return make_out_of_range_error(get_target(call));
  return narrow_integer(*integer, call);
}

Result<Value> convert_numeric_to_float(const Value& number, const Call& call) {
  if (number.is_small_decimal() && get_target(call) == kFloat8) {
    const auto [coefficient, scale] = number.get_small_decimal();
    // Both operands are exact doubles, so the division rounds as parsing the digits would.
    if (std::abs(coefficient) <= std::int64_t{1} << 53 && scale <= kMaxSmallDecimalDigits) {
      return Value::from_float(static_cast<double>(coefficient) /
                               static_cast<double>(get_power_of_ten(scale)));
    }
  }
  return convert_through_text(number, call);
}

FunctionPointer find_number_converter(TypeId source, TypeId target, bool is_widening) {
  if (is_integer_type(source)) {
    if (is_integer_type(target)) return is_widening ? nullptr : adapt<narrow_integer>();
    if (is_float_type(target)) return adapt<convert_integer_to_float>();
    return adapt([](std::int64_t integer) { return make_numeric(integer); });
  }
  if (is_float_type(source)) {
    if (is_float_type(target)) return is_widening ? nullptr : adapt<narrow_float>();
    return target == kNumeric ? adapt<convert_float_to_numeric>() : adapt<round_float_to_integer>();
  }
  return is_float_type(target) ? adapt<convert_numeric_to_float>()
                               : adapt<round_numeric_to_integer>();
}

std::optional<Conversion> find_number_conversion(TypeId source, TypeId target) {
  const auto* source_rank = std::ranges::find(kNumberTypes, source);
  const auto* target_rank = std::ranges::find(kNumberTypes, target);
  if (source_rank == kNumberTypes.end() || target_rank == kNumberTypes.end()) return std::nullopt;
  const bool is_widening = source_rank < target_rank;
  return Conversion{is_widening ? kImplicit : kAssignment,
                    find_number_converter(source, target, is_widening)};
}

std::optional<Conversion> find_oid_conversion(TypeId source, TypeId target) {
  if (is_oid_type(target)) {
    if (source == kInt8) return Conversion{kImplicit, adapt<narrow_integer>()};
    if (is_integer_type(source)) {
      return Conversion{kImplicit, adapt([](std::int64_t integer) {
                          return static_cast<std::uint32_t>(integer);
                        })};
    }
    if (is_oid_type(source) && (source == kOid || target == kOid)) return Conversion{kImplicit};
    if (target == kRegclass && (source == kText || source == kVarchar)) {
      return make_text_conversion(source, target, kImplicit);
    }
  }
  if (is_oid_type(source) && target == kInt8) return Conversion{kAssignment};
  if (is_oid_type(source) && target == kInt4) {
    return Conversion{kAssignment,
                      adapt([](std::int64_t oid) { return static_cast<std::int32_t>(oid); })};
  }
  return std::nullopt;
}

Result<Value> convert_padded_string(std::string_view text, const Call& call) {
  return parse_text({get_target(call)}, trim_padding(text), call.context);
}

// Returns the regproc or regprocedure argument of call as the session writes it.
std::string format_routine(std::string_view value, const Call& call) {
  return format_value(get_source(call), Value::from_string(value), call.context);
}

std::optional<Conversion> find_string_conversion(TypeId source, TypeId target) {
  const auto is_text_type = [](TypeId type) {
    return type == kText || type == kVarchar || type == kBpchar;
  };
  if (is_text_type(source) && (is_text_type(target) || target == kName)) {
    if (source == kBpchar) return Conversion{kImplicit, adapt<convert_padded_string>()};
    return target == kName ? make_text_conversion(source, target, kImplicit)
                           : Conversion{kImplicit};
  }
  if (is_text_type(source) && target == kChar) {
    return make_text_conversion(source, target, kAssignment);
  }
  if (source == kRegprocedure && target == kRegproc) {
    return Conversion{kImplicit, adapt([](std::string_view signature) {
                        return std::string(get_signature_name(signature));
                      })};
  }
  if (!is_text_type(target)) return std::nullopt;
  const CastContext context = target == kText ? kImplicit : kAssignment;
  if (source == kName) return Conversion{context};
  if (source == kChar) return make_text_conversion(source, target, context);
  if (source != kBool) return std::nullopt;
  return Conversion{kAssignment, adapt([](bool value) { return value ? "true" : "false"; })};
}

// Converts among date, timestamp, timestamptz and, as a target, time.
Result<std::optional<std::int64_t>> convert_datetime(std::int64_t value, const Call& call) {
  const TimeZone& zone = call.context.time_zone;
  std::int64_t local = value;
  if (get_source(call) == kDate) local = TRY(convert_date_to_timestamp(value));
  if (get_source(call) == kTimestampTz) local = TRY(convert_utc_to_local(value, zone));
  switch (get_target(call)) {
    case kDate:
      return convert_timestamp_to_date(local);
    case kTime:
      return is_finite_timestamp(local) ? std::optional(get_time_of(local)) : std::nullopt;
    case kTimestampTz:
      return TRY(convert_local_to_utc(local, zone));
    default:
      return local;
  }
}

std::optional<Conversion> find_datetime_conversion(TypeId source, TypeId target) {
  if (source == kTime && target == kInterval) {
    return Conversion{kImplicit,
                      adapt([](std::int64_t time) { return Interval{.microseconds = time}; })};
  }
  if (source == kInterval && target == kTime) {
    return Conversion{kAssignment,
                      adapt([](Interval interval) { return get_time_of(interval.microseconds); })};
  }
  const auto is_datetime = [](TypeId type) {
    return get_type_info(type).category == TypeCategory::kDatetime;
  };
  if (!is_datetime(source) || !is_datetime(target) || source == kTime ||
      (source == kDate && target == kTime)) {
    return std::nullopt;
  }
  return Conversion{source == kDate || target == kTimestampTz ? kImplicit : kAssignment,
                    adapt<convert_datetime>(),
                    source == kTimestampTz || target == kTimestampTz ? Volatility::kStable
                                                                     : Volatility::kImmutable};
}

Result<Value> convert_jsonb_scalar(std::string_view text, const Call& call) {
  const JsonView json(text);
  const TypeId target = get_target(call);
  if (json.get_kind() != (target == kBool ? JsonKind::kBoolean : JsonKind::kNumber)) {
    return make_error(ErrorCode::kInvalidParameterValue, "cannot cast jsonb {} to type {}",
                      json.get_kind_name(), format_type({target}));
  }
  if (!is_integer_type(target)) return parse_text({target}, text, call.context);
  return Value::from_integer(TRY(round_numeric_to_integer(TRY(parse_numeric(text)), call)));
}

std::optional<Conversion> find_json_conversion(TypeId source, TypeId target) {
  if (source == kJson && target == kJsonb) return make_text_conversion(source, target, kAssignment);
  if (source != kJsonb) return std::nullopt;
  if (target == kJson) return Conversion{kAssignment};
  if (target != kBool && std::ranges::count(kNumberTypes, target) == 0) return std::nullopt;
  return Conversion{kExplicit, adapt<convert_jsonb_scalar>()};
}

Result<std::string> convert_integer_to_char(std::int64_t code) {
  if (!std::in_range<std::int8_t>(code)) return make_out_of_range_error(kChar);
  return std::string(code != 0 ? 1 : 0, static_cast<char>(code));
}

std::optional<Conversion> find_integer_code_conversion(TypeId source, TypeId target) {
  if (source == kBool && target == kInt4) return Conversion{kExplicit};
  if (source == kInt4 && target == kBool) {
    return Conversion{kExplicit, adapt([](std::int64_t integer) { return integer != 0; })};
  }
  if (source == kChar && target == kInt4) {
    return Conversion{kExplicit, adapt([](std::string_view byte) {
                        return static_cast<std::int8_t>(byte.empty() ? '\0' : byte.front());
                      })};
  }
  if (source != kInt4 || target != kChar) return std::nullopt;
  return Conversion{kExplicit, adapt<convert_integer_to_char>()};
}

std::optional<Conversion> find_network_conversion(TypeId source, TypeId target) {
  if (source == kCidr && target == kInet) return Conversion{kImplicit};
  if (source != kInet) return std::nullopt;
  if (target == kCidr) {
    return Conversion{kAssignment, adapt([](std::string_view value) {
                        return NetworkAddress::decode(value).fill_host_bits(false).encode();
                      })};
  }
  if (target != kText && target != kVarchar && target != kBpchar) return std::nullopt;
  return Conversion{kAssignment, adapt([](std::string_view value) {
                      return NetworkAddress::decode(value).format_with_prefix();
                    })};
}

// Keeps the lowest bits, or extends the sign.
std::string convert_integer_to_bits(std::int64_t integer, const Call& call) {
  const auto length = static_cast<std::size_t>(std::max(call.signature.result_type.typmod, 1));
  const std::string bits = fmt::format("{:064b}", static_cast<std::uint64_t>(integer));
  return length <= bits.size() ? bits.substr(bits.size() - length)
                               : std::string(length - bits.size(), bits.front()) + bits;
}

Result<std::int64_t> convert_bits_to_integer(std::string_view bits, const Call& call) {
  const TypeId target = get_target(call);
  if (bits.size() > (target == kInt4 ? 32 : 64)) return make_out_of_range_error(target);
  std::uint64_t integer = 0;
  std::from_chars(bits.begin(), bits.end(), integer, 2);
  return target == kInt4 ? static_cast<std::int32_t>(integer) : static_cast<std::int64_t>(integer);
}

std::optional<Conversion> find_bit_conversion(TypeId source, TypeId target) {
  if (is_bit_type(source) && is_bit_type(target)) return Conversion{kImplicit};
  if (target == kBit && (source == kInt4 || source == kInt8))
    return Conversion{kExplicit, adapt<convert_integer_to_bits>()};
  if (source != kBit || (target != kInt4 && target != kInt8)) return std::nullopt;
  return Conversion{kExplicit, adapt<convert_bits_to_integer>()};
}

Result<std::int64_t> convert_routine_to_oid(std::string_view name, const Call& call) {
  if (call.context.object_names == nullptr)
    return make_error(ErrorCode::kFeatureNotSupported, R"(function "{}" needs a catalog)", name);
  return TRY(call.context.object_names->resolve_oid(get_source(call), format_routine(name, call)));
}

std::string convert_oid_to_routine(std::int64_t oid, const Call& call) {
  std::optional<std::string> name;
  if (ObjectNameResolver* const names = call.context.object_names) {
    name = names->find_stored_signature(static_cast<std::uint32_t>(oid));
    if (name && get_target(call) == kRegproc) name->resize(get_signature_name(*name).size());
  }
  return name.value_or(oid == 0 ? "-" : std::to_string(oid));
}

// regproc and regprocedure hold names. Only one direction is implicit, so a comparison uses OIDs.
std::optional<Conversion> find_routine_conversion(TypeId source, TypeId target) {
  const auto is_routine_type = [](TypeId type) {
    return type == kRegproc || type == kRegprocedure;
  };
  if (is_routine_type(source) && target == kOid)
    return Conversion{kImplicit, adapt<convert_routine_to_oid>(), Volatility::kStable};
  if (source != kOid || !is_routine_type(target)) return std::nullopt;
  return Conversion{kAssignment, adapt<convert_oid_to_routine>(), Volatility::kStable};
}

// Returns whether the text format depends on a setting, the clock or the catalog.
bool is_text_format_stable(TypeId type, bool is_input) {
  const TypeInfo& info = get_type_info(type);
  if (info.element_type) return is_text_format_stable(*info.element_type, is_input);
  if (is_input && (info.category == TypeCategory::kDatetime || is_enum_type(type))) return true;
  return is_record_type(type) || type == kTimestampTz || type == kRegclass ||
         type == kRegnamespace || type == kRegproc || type == kRegprocedure ||
         ((is_float_type(type) || type == kInterval) && !is_input);
}

}  // namespace

std::optional<Conversion> find_dedicated_conversion(TypeId source, TypeId target) {
  for (const auto find_conversion :
       {find_number_conversion, find_oid_conversion, find_string_conversion,
        find_datetime_conversion, find_json_conversion, find_integer_code_conversion,
        find_network_conversion, find_bit_conversion, find_routine_conversion}) {
    if (const auto conversion = find_conversion(source, target)) return conversion;
  }
  return std::nullopt;
}

Conversion make_text_conversion(TypeId source, TypeId target, CastContext context) {
  const bool is_stable = is_text_format_stable(source, /*is_input=*/false) ||
                         is_text_format_stable(target, /*is_input=*/true);
  return {context, adapt<convert_through_text>(),
          is_stable ? Volatility::kStable : Volatility::kImmutable};
}

}  // namespace quorate
