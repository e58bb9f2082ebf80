#include <algorithm>
#include <span>
#include <vector>

#include "runtime/time_slice.h"
#include "types/array.h"
#include "types/comparison.h"
#include "types/functions/registry.h"
#include "types/size_limits.h"
#include "types/text.h"
#include "types/utf8.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using enum TypeId;
using std::int64_t;
using Elements = std::span<const Value>;

TypeId get_array_type(const Call& call) {
  return call.signature.argument_types.front();
}

// Returns a predicate for IS NOT DISTINCT FROM target.
auto match_element(const Value& target, const Call& call) {
  return [&target, type = get_element_type(get_array_type(call))](const Value& element) {
    return compare_values(type, element, target) == 0;
  };
}

Value get_element(Elements elements, int64_t subscript, const Call& call) {
  const int64_t index = subscript - get_lower_bound(get_array_type(call));
  return index >= 0 && index < std::ssize(elements) ? elements[static_cast<std::size_t>(index)]
                                                    : Value();
}

// PostgreSQL stores a name as an array of "char" that starts at index 0 and is padded with zeros.
Value get_name_byte(std::string_view name, int64_t index) {
  if (index < 0 || index > static_cast<int64_t>(kMaxNameBytes)) return {};
  return Value::from_string(
      index < std::ssize(name) ? name.substr(static_cast<std::size_t>(index), 1) : "");
}

std::vector<Value> get_slice(Elements elements, int64_t first, int64_t last, const Call& call) {
  const int64_t lower_bound = get_lower_bound(get_array_type(call));
  const int64_t begin = std::clamp<int64_t>(first - lower_bound, 0, std::ssize(elements));
  const int64_t end = std::clamp<int64_t>(last - lower_bound + 1, begin, std::ssize(elements));
  return {elements.begin() + begin, elements.begin() + end};
}

enum class DimensionProperty : std::uint8_t { kCount, kLength, kLowerBound, kUpperBound };

// An empty array has no dimension.
template <DimensionProperty kProperty>
std::optional<int64_t> get_dimension_property(Elements elements, std::optional<int64_t> dimension,
                                              const Call& call) {
  if (elements.empty() || dimension.value_or(1) != 1) return std::nullopt;
  const int64_t lower_bound = get_lower_bound(get_array_type(call));
  if (kProperty == DimensionProperty::kCount) return 1;
  if (kProperty == DimensionProperty::kLength) return std::ssize(elements);
  if (kProperty == DimensionProperty::kLowerBound) return lower_bound;
  return lower_bound + std::ssize(elements) - 1;
}

// Each argument is an array or a single element. A NULL array counts as empty.
std::optional<std::vector<Value>> concatenate_arrays(const Call& call) {
  std::optional<std::vector<Value>> result;
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    const Value& argument = call.arguments[index];
    const bool is_array = is_array_type(call.signature.argument_types[index]);
    if (is_array && argument.is_null()) continue;
    const Elements elements = is_array ? argument.get_array() : Elements(&argument, 1);
    if (!result) result.emplace();
    result->insert(result->end(), elements.begin(), elements.end());
  }
  return result;
}

// Counts the elements of needles that are in haystack. NULL is in no array.
std::size_t count_common_elements(Elements haystack, Elements needles, const Call& call) {
  const auto is_less = [type = get_element_type(get_array_type(call))](const Value& left,
                                                                       const Value& right) {
    yield_if_slice_expired();
    return compare_values(type, left, right) < 0;
  };
  std::vector<Value> sorted(haystack.begin(), haystack.end());
  std::ranges::sort(sorted, is_less);
  return static_cast<std::size_t>(std::ranges::count_if(needles, [&](const Value& needle) {
    return !needle.is_null() && std::ranges::binary_search(sorted, needle, is_less);
  }));
}

std::optional<int64_t> find_element(std::optional<Elements> elements, const Value& target,
                                    const Call& call) {
  if (!elements) return std::nullopt;
  const auto match = std::ranges::find_if(*elements, match_element(target, call));
  if (match == elements->end()) return std::nullopt;
  return match - elements->begin() + 1;
}

// Removes the matches if the call has no third argument.
std::optional<std::vector<Value>> replace_elements(std::optional<Elements> elements,
                                                   const Value& target, const Call& call) {
  if (!elements) return std::nullopt;
  std::vector<Value> result(elements->begin(), elements->end());
  if (call.arguments.size() == 2) {
    std::erase_if(result, match_element(target, call));
  } else {
    std::ranges::replace_if(result, match_element(target, call), call.arguments[2]);
  }
  return result;
}

Result<std::optional<std::string>> join_elements(std::optional<Elements> elements,
                                                 std::optional<std::string_view> delimiter,
                                                 std::optional<std::string_view> null_text,
                                                 const Call& call) {
  if (!elements || !delimiter) return std::nullopt;
  std::string result;
  std::string_view next_delimiter;
  for (const Value& element : *elements) {
    yield_if_slice_expired();
    if (element.is_null() && !null_text) continue;
    result += std::exchange(next_delimiter, *delimiter);
    if (element.is_null()) {
      result += *null_text;
    } else {
      TRY(append_text(get_element_type(get_array_type(call)), element, call.context, result));
    }
    TRY(check_value_size(result.size()));
  }
  return result;
}

// A NULL delimiter splits the text into characters.
Result<std::optional<std::vector<Value>>> split_to_array(
    std::optional<std::string_view> text, std::optional<std::string_view> delimiter,
    std::optional<std::string_view> null_text) {
  if (!text) return std::nullopt;
  std::vector<std::string_view> parts;
  if (delimiter && !text->empty()) parts = TRY(split_string(*text, *delimiter));
  while (!delimiter && !text->empty()) {
    yield_if_slice_expired();
    parts.push_back(pop_character(*text));
    TRY(check_array_size(parts.size()));
  }
  std::vector<Value> elements;
  elements.reserve(parts.size());
  for (const std::string_view part : parts) {
    yield_if_slice_expired();
    elements.push_back(part == null_text ? Value() : Value::from_string(part));
  }
  return elements;
}

void add_concatenation(Registry& registry, std::string_view name, TypeIds parameters) {
  registry.add_operator("||", parameters, kAnyCompatibleArray, adapt<concatenate_arrays>(),
                        kNonStrict);
  registry.add_function(name, parameters, kAnyCompatibleArray, adapt<concatenate_arrays>(),
                        kNonStrict);
}

void add_containment_operators(Registry& registry) {
  const TypeIds operands = {kAnyArray, kAnyArray};
  registry.add_operator("@>", operands, kBool,
                        adapt([](Elements left, Elements right, const Call& call) {
                          return count_common_elements(left, right, call) == right.size();
                        }));
  registry.add_operator("<@", operands, kBool,
                        adapt([](Elements left, Elements right, const Call& call) {
                          return count_common_elements(right, left, call) == left.size();
                        }));
  registry.add_operator("&&", operands, kBool,
                        adapt([](Elements left, Elements right, const Call& call) {
                          return count_common_elements(left, right, call) > 0;
                        }));
}

std::vector<Value> list_enum_values(const Call& call) {
  std::vector<Value> values;
  for (const std::string& value :
       call.context.object_names->list_enum_values(call.signature.argument_types[0])) {
    values.push_back(Value::from_string(value));
  }
  return values;
}

}  // namespace

void register_array_functions(Registry& registry) {
  registry.add_function("enum_range", {kAnyEnum}, kAnyArray, adapt<list_enum_values>(),
                        {.is_strict = false, .volatility = Volatility::kStable});
  using enum DimensionProperty;
  registry.add_function("array_subscript", {kAnyArray, kInt4}, kAnyElement, adapt<get_element>());
  registry.add_function("array_subscript", {kName, kInt4}, kChar, adapt<get_name_byte>());
  registry.add_function("array_slice", {kAnyArray, kInt4, kInt4}, kAnyArray, adapt<get_slice>());
  registry.add_function("cardinality", {kAnyArray}, kInt4,
                        adapt([](Elements elements) { return elements.size(); }));
  registry.add_function("array_ndims", {kAnyArray}, kInt4, adapt<get_dimension_property<kCount>>());
  const TypeIds dimension = {kAnyArray, kInt4};
  registry.add_function("array_length", dimension, kInt4, adapt<get_dimension_property<kLength>>());
  registry.add_function("array_lower", dimension, kInt4,
                        adapt<get_dimension_property<kLowerBound>>());
  registry.add_function("array_upper", dimension, kInt4,
                        adapt<get_dimension_property<kUpperBound>>());

  add_concatenation(registry, "array_cat", {kAnyCompatibleArray, kAnyCompatibleArray});
  add_concatenation(registry, "array_append", {kAnyCompatibleArray, kAnyCompatible});
  add_concatenation(registry, "array_prepend", {kAnyCompatible, kAnyCompatibleArray});
  add_containment_operators(registry);

  registry.add_function("array_position", {kAnyCompatibleArray, kAnyCompatible}, kInt4,
                        adapt<find_element>(), kNonStrict);
  registry.add_function("array_remove", {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray,
                        adapt<replace_elements>(), kNonStrict);
  registry.add_function("array_replace", {kAnyCompatibleArray, kAnyCompatible, kAnyCompatible},
                        kAnyCompatibleArray, adapt<replace_elements>(), kNonStrict);
  for (const TypeIds parameters : {TypeIds{kAnyArray, kText}, {kAnyArray, kText, kText}}) {
    registry.add_function("array_to_string", parameters, kText, adapt<join_elements>(),
                          {.is_strict = false, .volatility = Volatility::kStable});
  }
  for (const TypeIds parameters : {TypeIds{kText, kText}, {kText, kText, kText}}) {
    registry.add_function("string_to_array", parameters, kTextArray, adapt<split_to_array>(),
                          kNonStrict);
  }
}

}  // namespace quorate
