#pragma once

#include "protocol/placement.h"

namespace quorate {

// Returns storage nodes of one zone that together hold a replica of every segment and commit log,
// and as far as possible only one.
[[nodiscard]] NodeSet select_slow_nodes(const Topology& topology);

}  // namespace quorate
