#pragma once

#include <map>
#include <set>

#include "protocol/history_guard.h"
#include "runtime/event_loop.h"

namespace quorate {

// Decides whether the node may adopt the membership of a notice, which can be from a disk of
// another history (E6). Performs no I/O.
class MembershipVerifier {
 public:
  explicit MembershipVerifier(const NodeContext& context) : context_(context) {}

  // Returns the epoch of the last entry of each log that the node knows to be chosen, unless that
  // epoch has no id.
  [[nodiscard]] std::vector<LogEpoch> get_last_epochs() const;

  // Returns the evidence for the current membership: the last epochs, and those of queried_epochs
  // that this node or another with that membership has.
  [[nodiscard]] MembershipEvidence create_evidence(std::span<const LogEpoch> queried_epochs) const;

  // id is that of the membership of the node that has created evidence.
  void record_evidence(MembershipId id, const MembershipEvidence& evidence);

  // Records the replicas that sender has on an intact disk, at any version of the membership.
  void record_peer_replicas(NodeId sender, const MembershipNotice& notice);

  // Returns the replicas that are not known as holders, of each group of next that needs more
  // holders. next has id.
  [[nodiscard]] std::vector<NodeId> list_missing_holders(MembershipId id,
                                                         const Membership& next) const;

  // Returns whether the recorded evidence suffices for notice, whose membership has id.
  [[nodiscard]] bool is_confirmed(MembershipId id, const MembershipNotice& notice) const;

 private:
  struct Evidence {
    std::set<LogEpoch> epochs;
    // When each was last reported.
    std::map<NodeId, MonotonicTime> holders;
  };

  struct PeerReplicas {
    MonotonicTime report_time;
    // By the index of the group.
    std::map<std::size_t, Assignment> assignments;
  };

  [[nodiscard]] const Evidence& get_evidence(MembershipId id) const;
  // Returns whether the node of replica has recently reported that assignment itself.
  [[nodiscard]] bool is_reported_intact(std::size_t group_index, const Assignment& replica) const;
  // Returns whether this node is a storage node with a non-empty and intact disk.
  [[nodiscard]] bool is_holder() const;
  [[nodiscard]] bool is_recent(MonotonicTime report_time) const;
  // Returns whether the source of notice has applied a later epoch than this node's replica of the
  // log holds, so that E4 cannot compare them.
  [[nodiscard]] bool is_source_ahead(const MembershipNotice& notice, Slot slot) const;

  const NodeContext& context_;
  std::map<MembershipId, Evidence> evidence_;
  std::map<NodeId, PeerReplicas> peer_replicas_;
  // The disk was empty when this process started, and the node has not become a holder since.
  bool has_only_copied_data_ = false;
};

}  // namespace quorate
