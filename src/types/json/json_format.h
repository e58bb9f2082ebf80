#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/evaluation_context.h"
#include "types/type.h"
#include "types/value.h"

namespace quorate {

// Requires valid UTF-8.
Result<void> validate_json(std::string_view text, bool limits_depth = true);

// Fails if text, which must be valid JSON, has more than kMaxJsonDepth levels.
Result<void> check_json_depth(std::string_view text);

// Converts valid JSON to the canonical format: fixed spacing and escapes, numbers as numeric
// prints them, and unique keys ordered by length and then by bytes.
Result<Value> make_jsonb(std::string_view text);

// Makes a value of type, which is kJson or kJsonb, from valid JSON.
Result<Value> make_json_value(TypeId type, std::string_view text);

// Requires valid UTF-8.
void append_json_string(std::string_view text, std::string& output);

// Appends an SQL value, which can be NULL, as to_json does.
Result<void> append_as_json(TypeId type, const Value& value, const EvaluationContext& context,
                            std::string& output);

// Appends a scalar SQL value as the key of an object.
Result<void> append_as_json_key(TypeId type, const Value& value, const EvaluationContext& context,
                                std::string& output);

}  // namespace quorate
