#pragma once

#include <cstdlib>
#include <string_view>

namespace quorate {

// Selects one of the alternatives that journal/trade-offs.md compares.
inline bool is_experiment(std::string_view name) {
  static const char* const kSelected = std::getenv("QUORATE_EXPERIMENT");
  return kSelected != nullptr && name == kSelected;
}

}  // namespace quorate
