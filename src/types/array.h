#pragma once

#include <utility>
#include <vector>

#include "base/check.h"
#include "base/result.h"
#include "types/size_limits.h"
#include "types/type.h"
#include "types/value.h"

// Arrays have one dimension and start at index 1, except int2vector and oidvector.

namespace quorate {

[[nodiscard]] inline TypeId get_element_type(TypeId array_type) {
  const std::optional<TypeId> element_type = get_type_info(array_type).element_type;
  CHECK(element_type.has_value());
  return element_type.value_or(TypeId::kUnknown);
}

[[nodiscard]] constexpr bool is_vector_type(TypeId type) {
  return type == TypeId::kInt2Vector || type == TypeId::kOidVector;
}

[[nodiscard]] constexpr int get_lower_bound(TypeId array_type) {
  return is_vector_type(array_type) ? 0 : 1;
}

// Applies transform to each non-null element.
template <typename Transform>
Result<Value> transform_array(const Value& array, Transform transform) {
  std::vector<Value> elements;
  elements.reserve(array.get_array().size());
  std::size_t byte_count = 0;
  for (const Value& element : array.get_array()) {
    elements.push_back(element.is_null() ? Value() : TRY(transform(element)));
    byte_count += elements.back().get_heap_size();
    TRY(check_value_size(byte_count));
  }
  return Value::from_array(std::move(elements));
}

}  // namespace quorate
