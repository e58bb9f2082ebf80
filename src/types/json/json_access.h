#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "types/json/json_view.h"
#include "types/type.h"
#include "types/value.h"

namespace quorate {

// Converts part of a document to type. As kText, a string loses its quotes and null becomes NULL.
[[nodiscard]] Value convert_json_part(JsonView part, TypeId type);

Result<void> check_json_kind(JsonView json, JsonKind expected);

// Resolves an index that counts from the end if it is negative.
[[nodiscard]] std::optional<std::size_t> resolve_json_index(std::int64_t index, std::size_t size);

// Parses a path element that is applied to an array.
[[nodiscard]] std::optional<std::int64_t> parse_json_index(std::string_view text);

}  // namespace quorate
