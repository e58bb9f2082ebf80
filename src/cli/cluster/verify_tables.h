#pragma once

#include <span>
#include <string>

#include "base/result.h"

namespace quorate {

// Compares each table with its indexes, constraints and overflow values, on one of dsns, and
// prints the differences. Fails if there is one.
Result<void> verify_tables(std::span<const std::string> dsns);

}  // namespace quorate
