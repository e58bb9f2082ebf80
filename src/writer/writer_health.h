#pragma once

#include <atomic>
#include <bitset>

#include "writer/log_sync.h"
#include "writer/storage_monitor.h"

namespace quorate {

// Decides whether a writer keeps its epoch, accepts clients and lets its transactions wait for
// storage. No safety rule depends on it. See "Writer health" in docs/protocol.md.
//
// Every duration is counted in ticks, so that a stall of this process is not blamed on storage.
class WriterHealth {
 public:
  WriterHealth(const NodeContext& context, Slot slot, const LogSync& sync)
      : context_(context), slot_(slot), sync_(sync), monitor_(context, slot) {}

  void record_status(NodeId sender, const MemberStatus& status) {
    monitor_.record_status(sender, status);
  }

  // is_current says whether the applied snapshot is recent enough for S4, and has_overdue_entry
  // whether an appended entry has timed out.
  void tick(bool is_current, bool has_overdue_entry);

  // Returns whether the writer has to let its epoch end, because it holds votes, claims and locks
  // that healthier writers could use.
  [[nodiscard]] bool must_give_up_epoch() const;
  // Returns whether failed links would keep a new epoch from being registered (L6).
  [[nodiscard]] bool lacks_registry_links() const { return lacks_registry_links_; }

  // These return false once the quorum has been missing for longer than an attempt would wait.
  [[nodiscard]] bool has_log_quorum(Slot slot) const {
    return slot >= kSlotCount || !stalled_logs_.test(slot);
  }
  // Also requires the quorum of this writer's log.
  [[nodiscard]] bool can_commit_to(SegmentId segment) const;
  // Returns whether can_commit_to holds for some segment. Thread-safe.
  [[nodiscard]] bool can_commit() const { return can_commit_; }
  // Returns whether the three functions above are true for every argument.
  [[nodiscard]] bool has_all_quorums() const {
    return stalled_logs_.none() && stalled_segments_.empty();
  }

  // Returns why some commits cannot succeed, or nothing if all can.
  [[nodiscard]] std::optional<std::string> find_commit_obstacle() const;

 private:
  void update_links(const NodeSet& voting_nodes, const NodeSet& appending_nodes);
  void update_quorums(const NodeSet& voting_nodes, const NodeSet& appending_nodes);

  const NodeContext& context_;
  Slot slot_;
  const LogSync& sync_;
  StorageMonitor monitor_;

  // The ticks since the writer was last current or level with storage, in which a quorum has kept
  // answering.
  std::uint64_t lagging_tick_count_ = 0;
  // The ticks since it was last not current.
  std::uint64_t current_tick_count_ = 0;
  bool lacks_commit_links_ = false;
  bool lacks_registry_links_ = false;
  std::bitset<kSlotCount> stalled_logs_;
  // In ascending order.
  std::vector<SegmentId> stalled_segments_;
  std::atomic<bool> can_commit_ = true;
};

}  // namespace quorate
