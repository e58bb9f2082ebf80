#pragma once

#include <string>

#include "base/result.h"

namespace quorate {

// Compares each table with its indexes, constraints and overflow values, on the writer at dsn, and
// prints the differences. Fails if there is one.
Result<void> verify_tables(const std::string& dsn);

}  // namespace quorate
