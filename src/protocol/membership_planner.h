#pragma once

#include <map>
#include <vector>

#include "protocol/membership.h"

namespace quorate {

// One observer's opinion of a storage node.
struct NodeHealth {
  enum class State : std::uint8_t {
    // Recovering, or silent for a short time.
    kUnready,
    kReady,
    // Silent, or with a stalled disk, for so long that its replicas should be replaced.
    kFailed,
  };

  State state = State::kUnready;
  FreeSpace free_space = FreeSpace::kAmple;
  // The segments that it stores and has not copied yet, in ascending order.
  std::vector<SegmentId> incomplete_segments;
  // The writers with an open epoch to which it is not known to have a direct link.
  std::vector<NodeId> unlinked_writers;
  // A failed node can still complete quorums, if only its page store has stalled.
  bool takes_part_in_commits = false;
};

// Returns membership, with its version unchanged, after the next step towards six replicas of each
// group on working nodes that are evenly loaded and not draining. Promotions are assigned to the
// next version. A node that is absent from health is unready. Implements M7 and M8.
[[nodiscard]] Membership plan_replica_moves(Membership membership,
                                            const std::map<NodeId, NodeHealth>& health);

}  // namespace quorate
