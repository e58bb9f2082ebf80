#pragma once

#include <cstdint>
#include <optional>

#include "txn/transaction.h"

namespace quorate {

// Returns the id of the volume's last salvage (protocol/salvage_flag.h), if it has had one.
[[nodiscard]] std::optional<std::uint64_t> find_last_salvage_id(Transaction& transaction);

}  // namespace quorate
