#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/evaluation_context.h"
#include "types/type.h"
#include "types/value.h"

// PostgreSQL's text and binary formats. NULL has no representation here: the protocol marks it
// with a length of -1.

namespace quorate {

// Both validate UTF-8, and apply type.typmod as an assignment does.
Result<Value> parse_text(Type type, std::string_view text, const EvaluationContext& context);
Result<Value> parse_binary(Type type, std::string_view bytes, const EvaluationContext& context);

// Both require a non-null value, and append no length prefix. append_text fails, after appending
// a part, once the text of an array exceeds kMaxRowValueBytes.
Result<void> append_text(TypeId type, const Value& value, const EvaluationContext& context,
                         std::string& output);
// Without names, a record gives the base type for a field of a domain.
void append_binary(TypeId type, const Value& value, std::string& output,
                   ObjectNameResolver* names = nullptr);

// Returns the text format, or "null". Where append_text fails, that is the appended part, which
// no value can hold.
[[nodiscard]] std::string format_value(TypeId type, const Value& value,
                                       const EvaluationContext& context);

}  // namespace quorate
