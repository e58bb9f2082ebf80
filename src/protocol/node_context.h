#pragma once

#include <span>
#include <string>

#include "protocol/history_guard.h"
#include "protocol/membership_verifier.h"
#include "protocol/messages.h"
#include "protocol/piggyback_queue.h"
#include "protocol/placement.h"
#include "protocol/router.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace quorate {

// Each node calls its state machines' tick methods at this interval. Failure detection counts
// ticks instead of reading the clock, so that a node does not blame its own stall on others.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(20);

// The interval of heartbeats, sync_logs rounds and idle gossip.
inline constexpr std::uint64_t kTicksPerHeartbeat = 5;

// A large message gets one more tick per this many bytes before it is resent or times out.
inline constexpr std::size_t kBytesPerTick = std::size_t{256} << 10U;

// Storage keeps old page versions for snapshots up to this age.
inline constexpr Duration kMaxSnapshotAge = std::chrono::minutes(30);

// Logs a warning if duration is long enough to explain a latency spike.
void report_stall(std::string_view subject, Duration duration);

// What the state machines of one process share: its identity, its event loop, the membership, and
// typed messaging with the nodes that have the same membership (M1).
class NodeContext {
 public:
  // on_membership_change is called after the placement has been replaced.
  NodeContext(const Topology& topology, NodeId self, EventLoop& loop, Network& network,
              Task on_membership_change);

  // The result, and whatever refers into it, is valid until the membership changes.
  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  [[nodiscard]] const Router& get_router() const { return router_; }
  // Has no effect unless membership is newer than the current one. Requires that it is committed.
  void adopt_membership(Membership membership);

  [[nodiscard]] NodeId get_self() const { return self_.id; }
  [[nodiscard]] const NodeInfo& get_info() const { return self_; }
  [[nodiscard]] bool is_member() const;
  [[nodiscard]] const std::vector<NodeId>& get_configured_nodes() const {
    return configured_nodes_;
  }
  // Returns whether the last packet from node had membership version 0.
  [[nodiscard]] bool lacks_membership(NodeId node) const {
    return nodes_without_membership_.test(get_node_index(node));
  }
  [[nodiscard]] ProcessId get_process() const { return process_; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] MonotonicTime get_time() const { return loop_.get_time(); }

  [[nodiscard]] HistoryGuard& get_history_guard() { return history_guard_; }
  [[nodiscard]] const HistoryGuard& get_history_guard() const { return history_guard_; }

  // Calls tick now and then every kTickInterval.
  void start_ticking(Task tick);
  [[nodiscard]] std::uint64_t get_tick_count() const { return tick_count_; }
  // Goes by the clock, so that a node whose ticks stretch is still heard as often as possible.
  [[nodiscard]] bool is_heartbeat_tick() const { return is_heartbeat_tick_; }

  void send(NodeId destination, const Message& message) { send({&destination, 1}, message); }

  // message waits up to max_delay for another one to the same node, whose frame it then shares.
  void send(std::span<const NodeId> destinations, const Message& message, Duration max_delay = {});

  // Sends status to the writers, one of which manages the membership. A node that is not a member
  // also sends it to every configured node, which answers with any newer membership.
  void send_status(const MemberStatus& status);

  // Returns the message, unless it is invalid, belongs to another membership or is handled here.
  // For a relayed message, replaces sender by its origin.
  std::optional<Message> receive(NodeId& sender, std::string_view encoded);

 private:
  [[nodiscard]] bool is_storage_node(NodeId node) const;
  void send_encoded(NodeId destination, std::string_view packet, bool is_control,
                    Duration max_delay = {});
  void send_one_by_one(std::vector<NodeId> destinations, std::string packet);
  void send_link_report();
  void send_to_hop(NodeId hop, const RelayedPacket& relayed);
  std::optional<Message> decode_packet(NodeId sender, std::string_view encoded);
  [[nodiscard]] std::optional<MembershipNotice> create_notice(
      std::span<const LogEpoch> queried_epochs) const;
  void send_membership(NodeId destination);
  void handle_notice(NodeId sender, MembershipId membership, const MembershipNotice& notice);
  void query_peer_replicas();
  void handle_request(NodeId sender, MembershipId membership, const MembershipRequest& request);
  void handle_other_membership(NodeId sender, MembershipId membership);

  Placement placement_;
  Task on_membership_change_;
  NodeInfo self_;
  std::vector<NodeId> configured_nodes_;
  // Per node, when the current membership may be sent to it again. Zero if it never was.
  NodeArray<std::uint64_t> next_notice_ticks_;
  NodeSet nodes_without_membership_;
  // Those of the last membership whose adoption was deferred. See MembershipRequest.
  std::vector<NodeId> missing_holders_;
  Router router_;
  std::uint64_t next_link_report_tick_ = 0;
  std::uint64_t next_peer_query_tick_ = 0;
  ProcessId process_;
  EventLoop& loop_;
  PiggybackQueue output_;
  std::uint64_t tick_count_ = 0;
  bool is_heartbeat_tick_ = false;
  MonotonicTime next_heartbeat_time_ = MonotonicTime::min();
  std::string buffer_;
  HistoryGuard history_guard_{*this};
  MembershipVerifier verifier_{*this};
};

// Runs a function at the end of an event loop iteration, once however often it was requested.
class DeferredCall {
 public:
  DeferredCall(EventLoop& loop, Task function) : loop_(loop), function_(std::move(function)) {}

  void request() {
    if (std::exchange(is_requested_, true)) return;
    loop_.defer([this] {
      is_requested_ = false;
      function_();
    });
  }

 private:
  EventLoop& loop_;
  Task function_;
  bool is_requested_ = false;
};

}  // namespace quorate
