#pragma once

#include "protocol/membership.h"

namespace quorate {

// Has no writers. Storage node i is in zone i % kZoneCount.
inline Membership make_membership(std::uint16_t node_count, std::uint32_t segment_count) {
  Topology topology{.segment_count = segment_count};
  for (std::uint16_t index = 0; index < node_count; ++index) {
    topology.nodes.push_back(
        {.id = NodeId{index}, .zone = static_cast<std::uint8_t>(index % kZoneCount)});
  }
  return create_initial_membership(topology);
}

}  // namespace quorate
