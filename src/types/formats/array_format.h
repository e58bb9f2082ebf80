#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "types/bytes.h"
#include "types/evaluation_context.h"
#include "types/type.h"
#include "types/value.h"

// Text and binary formats of the array types, int2vector and oidvector.

namespace quorate {

// Parses each element with type.typmod.
Result<Value> parse_array(Type type, std::string_view text, const EvaluationContext& context);
Result<void> append_array(TypeId type, const Value& array, const EvaluationContext& context,
                          std::string& output);

Result<Value> read_binary_array(TypeId type, ByteReader& reader, const EvaluationContext& context);
void append_binary_array(TypeId type, const Value& array, std::string& output,
                         ObjectNameResolver* names);

}  // namespace quorate
