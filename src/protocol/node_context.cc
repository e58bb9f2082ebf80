#include "protocol/node_context.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kRetainedBufferBytes = std::size_t{4} << 20U;
constexpr std::size_t kLargePacketBytes = std::size_t{16} << 20U;
// Leaves room for the header of a RelayedPacket.
constexpr std::size_t kMaxPacketBytes = kMaxMessageBytes - 1024;
constexpr Duration kLargePacketInterval = std::chrono::milliseconds(1);
constexpr std::uint64_t kErrorIntervalTicks = 500;
constexpr Duration kMinReportedStall = std::chrono::milliseconds(50);
constexpr std::uint64_t kLinkReportIntervalTicks = 10;
// A writer and a storage node exchange the messages of a sync_logs round at least this often.
constexpr Duration kMaxReportDelay = kTicksPerHeartbeat * kTickInterval;
// Every node reports to every storage node, so the interval grows once per this many members.
constexpr std::size_t kMembersPerLinkReportInterval = 64;

// Of a writer's messages, only these are relayed. Its quorums so consist of direct links, and no
// node carries another's commits.
bool is_control_message(const Message& message) {
  return std::holds_alternative<Heartbeat>(message) ||
         std::holds_alternative<SnapshotHold>(message) ||
         std::holds_alternative<FenceRequest>(message) ||
         std::holds_alternative<FenceReply>(message) ||
         std::holds_alternative<RowClaimUpdate>(message) ||
         std::holds_alternative<RowClaimRequest>(message) ||
         std::holds_alternative<RowTurnNotice>(message) ||
         std::holds_alternative<RowQueueReply>(message) ||
         std::holds_alternative<MembershipRequest>(message) ||
         std::holds_alternative<MembershipNotice>(message) ||
         std::holds_alternative<MemberStatus>(message);
}

}  // namespace

void report_stall(std::string_view subject, Duration duration) {
  if (duration < kMinReportedStall) return;
  spdlog::warn("{} stalled for {} ms", subject, duration / std::chrono::milliseconds(1));
}

NodeContext::NodeContext(const Topology& topology, NodeId self, EventLoop& loop, Network& network,
                         Task on_membership_change)
    : placement_(Membership{.segment_count = topology.segment_count}),
      on_membership_change_(std::move(on_membership_change)),
      router_(self),
      process_(ProcessId{loop.generate_random() | 1U}),
      loop_(loop),
      output_(loop, network) {
  for (const NodeInfo& node : topology.nodes) {
    configured_nodes_.push_back(node.id);
    if (node.id == self) self_ = node;
  }
  CHECK(std::ranges::count(configured_nodes_, self) == 1);
}

void NodeContext::adopt_membership(Membership membership) {
  if (membership.version <= placement_.get_version()) return;
  spdlog::info("adopted membership version {}", membership.version);
  placement_ = Placement(std::move(membership));
  next_notice_ticks_ = {};
  missing_holders_.clear();
  on_membership_change_();
}

bool NodeContext::is_member() const {
  const Member* const member = placement_.get_membership().find_member(self_.id);
  return member != nullptr && member->info == self_;
}

void NodeContext::start_ticking(Task tick) {
  is_heartbeat_tick_ = get_time() >= next_heartbeat_time_;
  if (is_heartbeat_tick_) next_heartbeat_time_ = get_time() + kTicksPerHeartbeat * kTickInterval;
  if (tick_count_ >= next_link_report_tick_) send_link_report();
  tick();
  const MonotonicTime due_time = get_time() + kTickInterval;
  loop_.schedule(kTickInterval, [this, due_time, tick = std::move(tick)]() mutable {
    report_stall("the event loop", get_time() - due_time);
    ++tick_count_;
    start_ticking(std::move(tick));
  });
}

void NodeContext::send(std::span<const NodeId> destinations, const Message& message,
                       Duration max_delay) {
  if (destinations.empty() || !history_guard_.permits_sending(message)) return;
  buffer_.clear();
  encode_to(buffer_, placement_.get_id());
  encode_to(buffer_, message);
  encode_to(buffer_, history_guard_.get_history_id());
  if (buffer_.size() > kMaxPacketBytes) {
    spdlog::error("dropped a message of type {} with {} bytes, more than the maximum of {}",
                  message.index(), std::exchange(buffer_, {}).size(), kMaxPacketBytes);
    return;
  }
  if (buffer_.size() > kLargePacketBytes) {
    send_one_by_one({destinations.begin(), destinations.end()}, std::exchange(buffer_, {}));
    return;
  }
  for (const NodeId destination : destinations) {
    send_encoded(destination, buffer_, is_control_message(message), max_delay);
  }
  if (buffer_.capacity() > kRetainedBufferBytes) std::string().swap(buffer_);
}

void NodeContext::send_encoded(NodeId destination, std::string_view packet, bool is_control,
                               Duration max_delay) {
  // Otherwise a node that has not heard of the change yet would drop the message.
  if (next_notice_ticks_[destination] == 0) send_membership(destination);
  const std::optional<NodeId> relay = router_.find_relay(destination);
  if (relay && (is_control || (!self_.slot && is_storage_node(destination)))) {
    send_to_hop(*relay, {.origin = self_.id, .destination = destination, .packet = packet});
    // The route may be outdated, and a small duplicate costs little.
    if (packet.size() > kBytesPerTick) return;
  }
  output_.send(destination, packet, max_delay);
}

bool NodeContext::is_storage_node(NodeId node) const {
  return std::ranges::count(placement_.get_storage_nodes(), node) > 0;
}

void NodeContext::send_link_report() {
  const std::size_t member_count = placement_.get_membership().members.size();
  next_link_report_tick_ =
      tick_count_ + kLinkReportIntervalTicks * (1 + member_count / kMembersPerLinkReportInterval);
  const Message report = router_.start_interval();
  send(placement_.get_storage_nodes(), report, self_.slot ? kMaxReportDelay : Duration::zero());
  if (!self_.slot) send(placement_.get_writer_nodes(), report, kMaxReportDelay);
}

void NodeContext::send_to_hop(NodeId hop, const RelayedPacket& relayed) {
  output_.send(hop, encode(Packet{placement_.get_id(), relayed, history_guard_.get_history_id()}));
}

// Copying a large packet for every destination at once can stall the loop for longer than a lease.
void NodeContext::send_one_by_one(std::vector<NodeId> destinations, std::string packet) {
  if (destinations.empty()) return;
  loop_.schedule(kLargePacketInterval, [this, destinations = std::move(destinations),
                                        packet = std::move(packet)]() mutable {
    send_encoded(destinations.back(), packet, /*is_control=*/false);
    destinations.pop_back();
    send_one_by_one(std::move(destinations), std::move(packet));
  });
}

void NodeContext::send_status(const MemberStatus& status) {
  send(placement_.get_writer_nodes(), status, is_member() ? kMaxReportDelay : Duration::zero());
  if (!is_member()) send(configured_nodes_, status);
}

std::optional<MembershipNotice> NodeContext::create_notice(
    std::span<const LogEpoch> queried_epochs) const {
  if (placement_.get_version() == 0) return std::nullopt;
  std::optional<MembershipNotice> notice = history_guard_.create_membership_notice();
  if (notice) notice->evidence = verifier_.create_evidence(queried_epochs);
  return notice;
}

void NodeContext::send_membership(NodeId destination) {
  next_notice_ticks_[destination] = tick_count_ + kTicksPerHeartbeat;
  const std::optional<MembershipNotice> notice = create_notice({});
  if (!notice) return;
  output_.send(destination,
               encode(Packet{placement_.get_id(), *notice, history_guard_.get_history_id()}));
}

std::optional<Message> NodeContext::receive(NodeId& sender, std::string_view encoded) {
  std::optional<Message> message = decode_packet(sender, encoded);
  if (!message) return message;
  if (auto* const report = std::get_if<LinkReport>(&*message)) {
    router_.handle(sender, std::move(*report));
    return std::nullopt;
  }
  auto* const relayed = std::get_if<RelayedPacket>(&*message);
  if (relayed == nullptr) return message;
  const Membership& membership = placement_.get_membership();
  if (membership.find_member(relayed->origin) == nullptr ||
      membership.find_member(relayed->destination) == nullptr) {
    return std::nullopt;
  }
  if (relayed->destination == self_.id) {
    PROBE("network.received_relayed_packet");
    sender = relayed->origin;
    return decode_packet(sender, relayed->packet);
  }
  if (relayed->hop_count++ < Router::kMaxHopCount) {
    send_to_hop(router_.find_relay(relayed->destination).value_or(relayed->destination), *relayed);
  }
  return std::nullopt;
}

std::optional<Message> NodeContext::decode_packet(NodeId sender, std::string_view encoded) {
  if (get_node_index(sender) >= kNodeIdLimit) return std::nullopt;
  Result<Packet> packet = decode<Packet>(encoded);
  if (!packet) {
    spdlog::error("invalid message from node {}: {}", get_node_index(sender),
                  packet.error()->message);
    return std::nullopt;
  }
  nodes_without_membership_.set(get_node_index(sender), packet->membership.version == 0);
  if (!history_guard_.admit_packet(sender, *packet)) return std::nullopt;
  if (const auto* const notice = std::get_if<MembershipNotice>(&packet->message)) {
    handle_notice(sender, packet->membership, *notice);
  } else if (const auto* const request = std::get_if<MembershipRequest>(&packet->message)) {
    handle_request(sender, packet->membership, *request);
  } else if (packet->membership != placement_.get_id()) {
    handle_other_membership(sender, packet->membership);
  } else if (placement_.get_version() > 0) {
    return std::move(packet->message);
  }
  return std::nullopt;
}

void NodeContext::handle_notice(NodeId sender, MembershipId membership,
                                const MembershipNotice& notice) {
  verifier_.record_peer_replicas(sender, notice);
  const bool is_later = notice.membership.version > placement_.get_version();
  if (!is_later && membership != placement_.get_id()) return;
  verifier_.record_evidence(membership, notice.evidence);
  if (is_later && !verifier_.is_confirmed(membership, notice)) {
    PROBE("membership.deferred_adoption");
    missing_holders_ = verifier_.list_missing_holders(membership, notice.membership);
    handle_other_membership(sender, membership);
    query_peer_replicas();
    return;
  }
  auto adopt = [this, sender, notice] {
    history_guard_.record_membership_source(sender, notice);
    adopt_membership(notice.membership);
  };
  HistoryGuard::Storage* const storage = history_guard_.find_storage();
  is_later&& storage != nullptr ? storage->adopt_when_safe(notice.membership, std::move(adopt))
                                : adopt();
}

// Peers that also lack the later membership send their notices only on request (E6).
void NodeContext::query_peer_replicas() {
  if (self_.slot || tick_count_ < next_peer_query_tick_) return;
  next_peer_query_tick_ = tick_count_ + kLinkReportIntervalTicks;
  send(placement_.get_storage_nodes(), MembershipRequest{});
}

void NodeContext::handle_request(NodeId sender, MembershipId membership,
                                 const MembershipRequest& request) {
  if (const auto notice = create_notice(request.epochs)) send(sender, *notice);
  if ((membership.version == 0 && request.epochs.empty()) ||
      membership.version >= placement_.get_version()) {
    return;
  }
  // The sender may reach no other node, so this one collects evidence for its next request.
  const std::size_t group_index =
      request.epochs.empty() ? loop_.generate_random()
                             : request.epochs[loop_.generate_random() % request.epochs.size()].slot;
  const ReplicaSet& replicas = placement_.get_log_replicas(group_index % kSlotCount);
  send(replicas.at(loop_.generate_random() % kReplicaCount), request);
  const std::vector<NodeId>& holders = request.missing_holders;
  const std::size_t first_index = holders.empty() ? 0 : loop_.generate_random() % holders.size();
  for (std::size_t offset = 0; offset < std::min(holders.size(), kMinIntactCount); ++offset) {
    const NodeId holder = holders[(first_index + offset) % holders.size()];
    if (holder != sender && is_storage_node(holder)) send(holder, MembershipRequest());
  }
}

void NodeContext::handle_other_membership(NodeId sender, MembershipId membership) {
  PROBE("membership.dropped_message");
  std::uint64_t& next_tick = next_notice_ticks_[sender];
  if (tick_count_ < next_tick) return;
  if (membership.version < placement_.get_version()) {
    send_membership(sender);
  } else if (membership.version > placement_.get_version()) {
    // This node may know none of the members, so it sends them nothing else.
    next_tick = tick_count_ + kTicksPerHeartbeat;
    send(sender, MembershipRequest{verifier_.get_last_epochs(), missing_holders_});
  } else {
    next_tick = tick_count_ + kErrorIntervalTicks;
    spdlog::error(
        "node {} has another membership at version {}: the volume was created from differing "
        "cluster files",
        get_node_index(sender), membership.version);
  }
}

}  // namespace quorate
