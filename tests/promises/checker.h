#pragma once

#include <string>

#include "tests/promises/history.h"
#include "tests/promises/violation.h"

namespace quorate::promises {

// Returns every way in which history contradicts a promise. Uses only what clients saw.
Violations check_history(const History& history);

// Lists the first few violations of each promise, with their evidence.
std::string describe_violations(const History& history, const Violations& violations);

// Counts transactions by outcome and kind, to show what a clean result covers.
std::string summarize_history(const History& history);

}  // namespace quorate::promises
