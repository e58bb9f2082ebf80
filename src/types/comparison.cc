#include "types/comparison.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <string>

#include "types/array.h"
#include "types/datetime/calendar.h"
#include "types/json/json_view.h"
#include "types/key_encoding.h"
#include "types/numeric/numeric.h"
#include "types/representation.h"

namespace quorate {
namespace {

std::string encode_key(TypeId type, const Value& value) {
  std::string key;
  append_key(type, value, {}, key);
  return key;
}

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::weak_ordering compare_flags(bool left, bool right) {
  return static_cast<int>(left) <=> static_cast<int>(right);
}

// NaN equals NaN and sorts after every number.
std::weak_ordering compare_floats(double left, double right) {
  if (left < right) return std::weak_ordering::less;
  if (left > right) return std::weak_ordering::greater;
  return compare_flags(std::isnan(left), std::isnan(right));
}

std::weak_ordering compare_arrays(TypeId element_type, std::span<const Value> left,
                                  std::span<const Value> right) {
  return std::lexicographical_compare_three_way(
      left.begin(), left.end(), right.begin(), right.end(),
      [element_type](const Value& first, const Value& second) {
        return compare_values(element_type, first, second);
      });
}

std::weak_ordering compare_jsonb(const Value& left, const Value& right) {
  const JsonView left_json(left.get_string());
  const JsonView right_json(right.get_string());
  if (left_json.get_kind() == JsonKind::kString && right_json.get_kind() == JsonKind::kString) {
    return left_json.decode_text() <=> right_json.decode_text();
  }
  return encode_key(TypeId::kJsonb, left) <=> encode_key(TypeId::kJsonb, right);
}

}  // namespace

bool is_comparable(TypeId type) {
  const TypeInfo& info = get_type_info(type);
  if (info.element_type) return is_comparable(*info.element_type);
  return type == TypeId::kRecord ||
         (type != TypeId::kJson && info.category != TypeCategory::kPseudo);
}

std::weak_ordering compare_any_values(TypeId type, const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return compare_flags(left.is_null(), right.is_null());
  switch (get_representation(type)) {
    case Representation::kInteger:
      return left.get_integer() <=> right.get_integer();
    case Representation::kFloat:
      return compare_floats(left.get_float(), right.get_float());
    case Representation::kNumeric:
      return compare_numerics(left, right);
    case Representation::kString:
      return left.get_string() <=> right.get_string();
    case Representation::kPaddedString:
      return trim_padding(left.get_string()) <=> trim_padding(right.get_string());
    case Representation::kInterval:
      return get_interval_span(left.get_interval()) <=> get_interval_span(right.get_interval());
    case Representation::kArray:
      return compare_arrays(get_element_type(type), left.get_array(), right.get_array());
    case Representation::kJsonb:
      return compare_jsonb(left, right);
    default:
      return encode_key(type, left) <=> encode_key(type, right);
  }
}

std::uint64_t hash_value(TypeId type, const Value& value, std::uint64_t seed) {
  if (value.is_null()) return hash_bytes(kNullsLastKey, seed);
  switch (get_representation(type)) {
    case Representation::kInteger: {
      const std::int64_t integer = value.get_integer();
      return XXH3_64bits_withSeed(&integer, sizeof(integer), seed);
    }
    case Representation::kString:
      return hash_bytes(value.get_string(), seed);
    default:
      return hash_bytes(encode_key(type, value), seed);
  }
}

}  // namespace quorate
