#pragma once

#include <map>

#include "protocol/messages.h"
#include "protocol/placement.h"

namespace quorate {

// Finds the storage nodes that answer, but whose WALs do not follow their logs, as with a stalled
// disk. Performs no I/O.
class LogLagTracker {
 public:
  // applied is what this node has applied by now.
  void record_reply(NodeId peer, const SyncReply& reply, const Placement& placement,
                    const Snapshot& applied);

  // Returns whether the last reply of peer had, durably, the entries of its logs that this node had
  // applied at the reply before.
  [[nodiscard]] bool is_current(NodeId peer) const {
    return current_nodes_.test(get_node_index(peer));
  }

 private:
  std::map<NodeId, Snapshot> applied_at_last_reply_;
  NodeSet current_nodes_;
};

}  // namespace quorate
