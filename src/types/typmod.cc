#include "types/typmod.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "types/array.h"
#include "types/datetime/calendar.h"
#include "types/formats/bit_format.h"
#include "types/numeric/numeric.h"
#include "types/utf8.h"

namespace quorate {
namespace {

constexpr std::int32_t kMaxDeclaredLength = 10'485'760;
constexpr std::int32_t kMaxDeclaredPrecision = 1000;
constexpr std::int32_t kMaxFractionDigits = 6;
constexpr std::int32_t kUnspecifiedIntervalPrecision = 0xFFFF;

Result<std::int32_t> check_modifier(std::string_view name, std::int32_t value, std::int32_t minimum,
                                    std::int32_t maximum) {
  if (value >= minimum && value <= maximum) return value;
  return make_error(ErrorCode::kInvalidParameterValue, "{} {} must be between {} and {}", name,
                    value, minimum, maximum);
}

Result<std::int32_t> encode_fraction_digits(std::int32_t digits) {
  return check_modifier("precision", std::min(digits, kMaxFractionDigits), 0, kMaxFractionDigits);
}

Result<std::int32_t> encode_numeric_typmod(std::span<const std::int32_t> modifiers) {
  const auto precision =
      TRY(check_modifier("NUMERIC precision", modifiers[0], 1, kMaxDeclaredPrecision));
  const auto scale = TRY(check_modifier("NUMERIC scale", modifiers.size() > 1 ? modifiers[1] : 0,
                                        -kMaxDeclaredPrecision, kMaxDeclaredPrecision));
  return ((precision << 16) | (scale & 0x7FF)) + kTypmodOffset;
}

// The fields are all, or a range within YEAR TO MONTH or within DAY TO SECOND.
bool is_valid_field_mask(std::uint32_t fields) {
  const auto is_range_of = [fields](std::initializer_list<std::uint32_t> bits) {
    std::uint32_t range = 0;
    for (const std::uint32_t bit : bits) {
      range = (fields & bit) != 0 ? range | bit : 0;
      if (range == fields) return fields != 0;
    }
    return false;
  };
  return fields == kAllIntervalFields || is_range_of({kIntervalYearBit, kIntervalMonthBit}) ||
         is_range_of({kIntervalDayBit, kIntervalHourBit, kIntervalMinuteBit, kIntervalSecondBit});
}

Result<std::int32_t> encode_interval_typmod(std::span<const std::int32_t> modifiers) {
  const std::int32_t fields = modifiers[0];
  if (!is_valid_field_mask(fields)) {
    return make_error(ErrorCode::kInvalidParameterValue, "invalid INTERVAL type modifier {}",
                      fields);
  }
  if (modifiers.size() > 1) return (fields << 16) | TRY(encode_fraction_digits(modifiers[1]));
  return fields == kAllIntervalFields ? kNoTypmod : (fields << 16) | kUnspecifiedIntervalPrecision;
}

std::string format_interval_typmod(std::int32_t typmod) {
  static constexpr auto kFieldNames = std::to_array<std::pair<std::uint32_t, std::string_view>>({
      {kIntervalYearBit, "year"},
      {kIntervalMonthBit, "month"},
      {kIntervalDayBit, "day"},
      {kIntervalHourBit, "hour"},
      {kIntervalMinuteBit, "minute"},
      {kIntervalSecondBit, "second"},
  });
  const std::uint32_t fields = get_interval_fields(typmod);
  std::string first;
  std::string last;
  for (const auto& [bit, name] : kFieldNames) {
    if (fields == kAllIntervalFields || (fields & bit) == 0) continue;
    if (first.empty()) {
      first = fmt::format(" {}", name);
    } else {
      last = fmt::format(" to {}", name);
    }
  }
  const std::int32_t precision = typmod & kUnspecifiedIntervalPrecision;
  if (precision == kUnspecifiedIntervalPrecision) return first + last;
  return fmt::format("{}{}({})", first, last, precision);
}

Result<Value> apply_length(Type type, const Value& value, LengthOverflow overflow) {
  const auto length = static_cast<std::size_t>(type.typmod - kTypmodOffset);
  const std::string_view text = value.get_string();
  if (type.id == TypeId::kVarchar && text.size() <= length) return value;

  std::string result(take_characters(text, length));
  if (overflow == LengthOverflow::kFail &&
      text.find_first_not_of(' ', result.size()) != std::string_view::npos) {
    return make_error(ErrorCode::kStringDataRightTruncation, "value too long for type {}",
                      format_type(type));
  }
  if (type.id == TypeId::kBpchar) result.append(length - count_characters(result), ' ');
  return Value::from_string(result);
}

Result<Value> apply_bit_length(Type type, const Value& value, LengthOverflow overflow) {
  const auto length = static_cast<std::size_t>(type.typmod);
  const std::size_t size = value.get_string().size();
  if (size == length || (type.id == TypeId::kVarbit && size < length)) return value;
  if (overflow == LengthOverflow::kFail) {
    if (type.id == TypeId::kBit) return make_bit_length_error(size, length);
    return make_error(ErrorCode::kStringDataRightTruncation, "bit string too long for type {}",
                      format_type(type));
  }
  std::string bits(value.get_string());
  bits.resize(length, '0');
  return Value::from_string(bits);
}

// Rounds half away from zero. The infinities, and values too near them to round, are unchanged.
std::int64_t round_microseconds(std::int64_t microseconds, std::int32_t fraction_digits) {
  if (fraction_digits >= kMaxFractionDigits || !is_finite_timestamp(microseconds)) {
    return microseconds;
  }
  const std::int64_t unit = get_power_of_ten(kMaxFractionDigits - fraction_digits);
  std::int64_t shifted = 0;
  if (__builtin_add_overflow(microseconds, microseconds < 0 ? -unit / 2 : unit / 2, &shifted)) {
    return microseconds;
  }
  return shifted / unit * unit;
}

// Clears the fields that are less significant than the last one in the typmod.
Interval apply_interval_typmod(Interval interval, std::int32_t typmod) {
  const std::uint32_t fields = get_interval_fields(typmod);
  if ((fields & kIntervalSecondBit) != 0) {
    interval.microseconds =
        round_microseconds(interval.microseconds, typmod & kUnspecifiedIntervalPrecision);
  } else if ((fields & kIntervalMinuteBit) != 0) {
    interval.microseconds -= interval.microseconds % kMicrosecondsPerMinute;
  } else if ((fields & kIntervalHourBit) != 0) {
    interval.microseconds -= interval.microseconds % kMicrosecondsPerHour;
  } else {
    interval.microseconds = 0;
    if ((fields & kIntervalDayBit) == 0) interval.days = 0;
    if (fields == kIntervalYearBit) interval.months -= interval.months % kMonthsPerYear;
  }
  return interval;
}

}  // namespace

Result<std::int32_t> encode_typmod(TypeId type, std::span<const std::int32_t> modifiers) {
  if (modifiers.empty()) return kNoTypmod;
  const bool allows_two = type == TypeId::kNumeric || type == TypeId::kInterval;
  if (modifiers.size() > (allows_two ? 2U : 1U)) {
    return make_error(ErrorCode::kInvalidParameterValue, "too many type modifiers for type {}",
                      get_type_info(type).sql_name);
  }
  switch (type) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      return TRY(check_modifier("length", modifiers[0], 1, kMaxDeclaredLength)) + kTypmodOffset;
    case TypeId::kBit:
    case TypeId::kVarbit:
      return check_modifier("length", modifiers[0], 1, kMaxDeclaredLength);
    case TypeId::kNumeric:
      return encode_numeric_typmod(modifiers);
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return encode_fraction_digits(modifiers[0]);
    case TypeId::kInterval:
      return encode_interval_typmod(modifiers);
    default:
      return make_error(ErrorCode::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                        get_type_info(type).name);
  }
}

std::string format_typmod(Type type) {
  switch (type.id) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      return type.typmod > kTypmodOffset ? fmt::format("({})", type.typmod - kTypmodOffset) : "";
    case TypeId::kBool:
    case TypeId::kInt2:
    case TypeId::kInt4:
    case TypeId::kInt8:
    case TypeId::kFloat4:
    case TypeId::kFloat8:
    case TypeId::kRecord:
      return "";
    case TypeId::kNumeric: {
      if (type.typmod < kTypmodOffset) return "";
      const auto [precision, scale] = decode_numeric_typmod(type.typmod);
      return fmt::format("({},{})", precision, scale);
    }
    case TypeId::kInterval:
      return format_interval_typmod(type.typmod);
    default:
      return fmt::format("({})", type.typmod);
  }
}

Result<Value> apply_typmod(Type type, const Value& value, LengthOverflow overflow) {
  if (type.typmod == kNoTypmod) return value;
  switch (type.id) {
    case TypeId::kBpchar:
    case TypeId::kVarchar:
      return apply_length(type, value, overflow);
    case TypeId::kBit:
    case TypeId::kVarbit:
      return apply_bit_length(type, value, overflow);
    case TypeId::kNumeric: {
      const auto [precision, scale] = decode_numeric_typmod(type.typmod);
      return fit_numeric(value, precision, scale);
    }
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz: {
      const std::int64_t rounded = round_microseconds(value.get_integer(), type.typmod);
      if (rounded != value.get_integer()) TRY(check_timestamp(rounded));
      return Value::from_integer(rounded);
    }
    case TypeId::kInterval:
      return Value::from_interval(apply_interval_typmod(value.get_interval(), type.typmod));
    default:
      if (!is_array_type(type.id)) return value;
      return transform_array(value, [&](const Value& element) {
        return apply_typmod({get_element_type(type.id), type.typmod}, element, overflow);
      });
  }
}

}  // namespace quorate
