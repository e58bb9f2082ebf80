#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "types/evaluation_context.h"
#include "types/type.h"

namespace quorate {

// Parses a date, time, timestamp or timestamptz. Accepts the spellings listed in docs/types.md,
// each with the meaning that it has in PostgreSQL.
Result<std::int64_t> parse_datetime(TypeId type, std::string_view text,
                                    const EvaluationContext& context);

// Converts a fraction of a second, such as ".25" or "", to rounded microseconds.
[[nodiscard]] std::int64_t parse_second_fraction(std::string_view fraction);

}  // namespace quorate
