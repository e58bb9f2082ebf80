#pragma once

#include <cstdint>
#include <string>

namespace quorate {

// A cursor or named portal, as pg_cursors shows it.
struct CursorDescription {
  std::string name;
  std::string statement;
  bool is_holdable = false;
  std::int64_t creation_time = 0;
};

}  // namespace quorate
