#pragma once

#include <optional>
#include <string>
#include <vector>

#include "txn/key_read.h"

namespace quorate {

struct KeyWrite {
  TreeId tree = PageId::kNone;
  std::string key;
  // Absent for an erase.
  std::optional<std::string> value;
};

// What an interactive transaction has read and written, by key.
struct RowLog {
  std::vector<KeyRead> reads;
  // In order, without those that were rolled back.
  std::vector<KeyWrite> writes;
};

}  // namespace quorate
