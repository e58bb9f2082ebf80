#pragma once

// A volume knows its last salvage (protocol/salvage_flag.h) from its list of forced restarts. A
// restored volume lacks that list, so a backup carries the id in the root of kSalvageMarkerTree.

#include <cstdint>
#include <optional>
#include <string>

#include "txn/transaction.h"

namespace quorate {

struct ForcedRestartList;

[[nodiscard]] std::optional<std::uint64_t> find_last_salvage_id(const ForcedRestartList& list);

// Returns the id of the last salvage of this volume, or else of those from which it was restored.
Result<std::optional<std::uint64_t>> read_last_salvage_id(Transaction& transaction);

// Returns the image of the root of kSalvageMarkerTree.
[[nodiscard]] std::string encode_salvage_marker(std::uint64_t salvage_id);

}  // namespace quorate
