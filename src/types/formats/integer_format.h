#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "types/evaluation_context.h"
#include "types/type.h"

// Text formats of the types that are held as integers, other than dates and times.

namespace quorate {

Result<bool> parse_bool(std::string_view text);

// type is an integer type, kOid or kXid8.
Result<std::int64_t> parse_integer(TypeId type, std::string_view text);

// type is kRegclass, kRegtype or kRegnamespace.
Result<std::int64_t> parse_object_name(TypeId type, std::string_view text,
                                       const EvaluationContext& context);
void append_object_name(TypeId type, std::uint32_t oid, const EvaluationContext& context,
                        std::string& output);

}  // namespace quorate
