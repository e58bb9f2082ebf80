#pragma once

#include <optional>
#include <string>

#include "protocol/history_messages.h"
#include "protocol/placement.h"

namespace quorate {

// Why the log replicas of a node do not become active.
struct RestartObstacles {
  // The peers whose replies are needed, and have not arrived recently.
  NodeSet missing_nodes;
  // All six replicas answer, but more than three have lost their disks.
  bool lacks_intact_disks = false;
  // No replica holds this entry (E1).
  std::optional<AppliedEntry> lost_entry;
  // Those of missing_nodes that have other forced restarts (R6), or conflicting logs (E4).
  NodeSet foreign_nodes;
  NodeSet conflicting_nodes;
  // The peers that answer, but whose messages E5 drops.
  NodeSet unconfirmed_nodes;

  [[nodiscard]] bool lacks_only_confirmation() const {
    return unconfirmed_nodes.any() && missing_nodes.none();
  }

  // Returns whether the fault limit was exceeded, so that waiting does not help.
  [[nodiscard]] bool shows_loss() const {
    return lacks_intact_disks || lost_entry || conflicting_nodes.any() || lacks_only_confirmation();
  }

  // Returns an empty string if there is no obstacle.
  [[nodiscard]] std::string format_description(const Membership& membership) const;
};

}  // namespace quorate
