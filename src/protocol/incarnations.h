#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/probe.h"
#include "protocol/membership.h"

namespace quorate {

// Orders the processes that have been one replica of a log, across starts and across nodes.
struct Incarnation {
  // See Assignment.
  MembershipVersion assignment_version = 0;
  // Zero until a promoted replica has taken over from the previous node (M3).
  std::uint32_t start_count = 0;

  auto operator<=>(const Incarnation&) const = default;
};

// Returns whether incarnation proves that the replica assigned at assignment_version has taken
// over.
inline bool shows_takeover(Incarnation incarnation, MembershipVersion assignment_version) {
  return assignment_version == kInitialMembershipVersion ||
         (incarnation.assignment_version == assignment_version && incarnation.start_count > 0);
}

// The highest known incarnation of each replica of one log.
using Incarnations = std::array<Incarnation, kReplicaCount>;

inline void merge_incarnations(Incarnations& known, const Incarnations& reported) {
  std::ranges::transform(known, reported, known.begin(), std::ranges::max);
}

// The latest reply from each replica of one log, without those from superseded incarnations (R3).
// A replica that restarted may have lost the state that its earlier reply reported.
template <typename Reply>
class ReplySet {
 public:
  // incarnations is the vector that the reply carried.
  void record(std::size_t replica_index, const Incarnations& incarnations, Reply reply) {
    merge_incarnations(known_, incarnations);
    if (incarnations.at(replica_index) >= senders_.at(replica_index)) {
      senders_.at(replica_index) = incarnations.at(replica_index);
      replies_.at(replica_index) = std::move(reply);
    }
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (replies_.at(index) && senders_.at(index) < known_.at(index)) {
        PROBE("protocol.dropped_superseded_reply");
        replies_.at(index).reset();
      }
    }
  }

  [[nodiscard]] const std::array<std::optional<Reply>, kReplicaCount>& get_replies() const {
    return replies_;
  }

  template <typename Predicate>
  [[nodiscard]] std::size_t count_if(Predicate is_counted) const {
    return std::ranges::count_if(replies_,
                                 [&](const auto& reply) { return reply && is_counted(*reply); });
  }

 private:
  Incarnations known_{};
  Incarnations senders_{};
  std::array<std::optional<Reply>, kReplicaCount> replies_;
};

}  // namespace quorate
