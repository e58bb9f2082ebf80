#include "tests/simulation/cluster/simulated_cluster.h"

#include <algorithm>

namespace quorate::simulation {
namespace {

static_assert(kMaxStorageNodeCount + 2 * kMaxWriterCount <= kNodeIdLimit);

Topology create_topology(const ClusterOptions& options) {
  CHECK(options.writer_count <= kMaxWriterCount);
  Topology topology{.segment_count = options.segment_count};
  for (std::size_t index = 0; index < options.storage_node_count; ++index) {
    topology.nodes.push_back(create_node_info(get_storage_id(index)));
  }
  for (std::size_t slot = 0; slot < options.writer_count; ++slot) {
    topology.nodes.push_back(create_node_info(get_writer_id(static_cast<Slot>(slot))));
  }
  return topology;
}

// Decodes only the start of a packet.
template <typename... Types>
bool has_message_type(std::string_view encoded) {
  Decoder decoder(encoded);
  MembershipId membership;
  std::size_t type_index = 0;
  return decoder.read(membership) && decoder.read(type_index) &&
         ((type_index == boost::mp11::mp_find<Message, Types>::value) || ...);
}

}  // namespace

NodeInfo create_node_info(NodeId id) {
  return {.id = id,
          .name = fmt::format("node{}", get_node_index(id)),
          .zone = static_cast<std::uint8_t>(get_node_index(id) % kZoneCount),
          .slot = is_storage_node(id) ? std::nullopt : std::optional(get_slot(id))};
}

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed),
      topology_(create_topology(options)),
      placement_(create_initial_membership(topology_)),
      storage_nodes_(placement_.get_storage_nodes()),
      writers_(placement_.get_writer_nodes()),
      all_nodes_(storage_nodes_),
      scheduler_(options.prints_trace),
      network_(scheduler_, random_.fork()),
      observer_(scheduler_, options.storage.silent_writer_timeout),
      devices_(kMaxStorageNodeCount, {.cold_log_capacity = options.cold_log_capacity}) {
  network_.set_filter(std::bind_front(&SimulatedCluster::filter_message, this));
  network_.set_delivery_observer(std::bind_front(&SimulatedCluster::observe_delivery, this));
  for (const NodeId node : storage_nodes_) {
    start_storage_node(node, /*creates_volume=*/true);
  }
  for (const NodeId writer : writers_) {
    all_nodes_.insert(all_nodes_.end(), {writer, get_rival_writer_id(get_slot(writer))});
    start_node(writer);
  }
}

NodeId SimulatedCluster::add_storage_node() {
  const NodeId node = get_storage_id(storage_nodes_.size());
  CHECK(is_storage_node(node));
  topology_.nodes.push_back(create_node_info(node));
  storage_nodes_.push_back(node);
  all_nodes_.push_back(node);
  start_node(node);
  return node;
}

void SimulatedCluster::set_draining(NodeId writer, NodeId node, bool is_draining) {
  WriterProcess* const process = find_writer(writer);
  if (process == nullptr) return;
  process->clients.spawn([this, process, node, is_draining] {
    const Result<void> result =
        process->engine.get_membership_controller().set_draining(node, is_draining);
    if (!result) scheduler_.print_trace("set_draining fails: {}", result.error()->message);
  });
}

void SimulatedCluster::start_node(NodeId node) {
  if (find_process(node) != nullptr) return;
  scheduler_.print_trace("node {} starts", get_node_index(node));
  if (is_storage_node(node)) {
    start_storage_node(node, /*creates_volume=*/false);
    return;
  }
  EngineOptions options = options_.engine;
  if (options_.preemption_probability > 0) {
    options.monitor.is_shared = true;
    options.monitor.preempt_fiber = [this, random = random_.fork()]() mutable {
      if (!random.draw_bool(options_.preemption_probability)) return;
      sleep_fiber(random.draw_duration(Duration(1), std::chrono::milliseconds(2)));
    };
  }
  auto process = std::make_unique<WriterProcess>(scheduler_, network_, node, random_.fork(),
                                                 topology_, options, get_slot(node));
  process->engine.start();
  processes_.at(get_node_index(node)) = std::move(process);
}

void SimulatedCluster::start_storage_node(NodeId node, bool creates_volume) {
  StorageOptions options = options_.storage;
  options.creates_volume = creates_volume;
  auto process = std::make_unique<StorageProcess>(scheduler_, network_, node, random_.fork(),
                                                  topology_, options, get_device(node));
  observer_.get_pages().record_start(node);
  const Result<void> result = process->storage_node.start();
  CHECK(result, "node {} does not start: {}", get_node_index(node), result.error()->message);
  processes_.at(get_node_index(node)) = std::move(process);
}

void SimulatedCluster::crash_node(NodeId node, CrashKind kind) {
  if (find_process(node) == nullptr) return;
  scheduler_.print_trace("node {} crashes", get_node_index(node));
  processes_.at(get_node_index(node)).reset();
  if (kind == CrashKind::kPowerLoss) return;
  for (const NodeId peer : all_nodes_) {
    network_.report_disconnect(node, peer);
  }
}

SimulatedCluster::FilterId SimulatedCluster::add_filter(Filter filter) {
  return filters_.emplace(FilterId{filter_count_++}, std::move(filter)).first->first;
}

bool SimulatedCluster::is_ready(NodeId node) {
  if (const WriterProcess* const writer = find_writer(node)) return writer->engine.is_available();
  const StorageProcess* const storage = find_storage(node);
  return storage != nullptr && storage->storage_node.get_status().is_ready;
}

bool SimulatedCluster::is_healthy() {
  const auto is_node_ready = std::bind_front(&SimulatedCluster::is_ready, this);
  return std::ranges::all_of(writers_, is_node_ready) &&
         std::ranges::all_of(get_storage_nodes(), is_node_ready);
}

void SimulatedCluster::record_membership(const Membership& membership) {
  const auto [known, is_new] = memberships_.try_emplace(membership.version, membership);
  CHECK(known->second == membership, "two memberships have version {}", membership.version);
  if (membership.version <= placement_.get_version()) return;
  for (const ReplicaGroup& group : membership.groups) {
    for (const auto& [node, version] : group.replicas) {
      if (version > placement_.get_version()) pending_promotions_[node] = membership.version;
    }
  }
  placement_ = Placement(membership);
}

bool SimulatedCluster::has_completed_promotion(NodeId node) {
  const auto promotion = pending_promotions_.find(node);
  if (promotion == pending_promotions_.end()) return true;
  if (!is_ready(node) ||
      find_storage(node)->storage_node.get_placement().get_version() < promotion->second) {
    return false;
  }
  pending_promotions_.erase(promotion);
  return true;
}

void SimulatedCluster::observe_delivery(NodeId destination, std::string_view encoded) {
  if (!has_message_type<Heartbeat, SnapshotHold, RelayedPacket>(encoded)) return;
  const StorageProcess* const storage = find_storage(destination);
  const Result<Packet> packet = decode<Packet>(encoded);
  // A node drops the messages of another membership (M1).
  if (storage == nullptr || !packet ||
      packet->membership != storage->storage_node.get_placement().get_id()) {
    return;
  }
  if (const auto* const relayed = std::get_if<RelayedPacket>(&packet->message)) {
    if (relayed->destination == destination) observe_delivery(destination, relayed->packet);
  } else {
    observer_.get_pages().record_delivery(destination, packet->message);
  }
}

bool SimulatedCluster::filter_message(NodeId sender, NodeId destination, std::string_view encoded) {
  const Result<Packet> packet = decode<Packet>(encoded);
  CHECK(packet, "node {} sent an invalid message", get_node_index(sender));
  if (scheduler_.prints_trace()) {
    scheduler_.print_trace("{} -> {} v{} {}", get_node_index(sender), get_node_index(destination),
                           packet->membership.version, describe_message(packet->message));
  }
  // Filters see a relayed message once, from its origin to its destination.
  if (const auto* const relayed = std::get_if<RelayedPacket>(&packet->message)) {
    return relayed->hop_count > 1 || filter_message(sender, relayed->destination, relayed->packet);
  }
  if (const auto* const notice = std::get_if<MembershipNotice>(&packet->message)) {
    record_membership(notice->membership);
  }
  const Envelope envelope{sender, destination, packet->message, encoded};
  if (is_observing_) observer_.observe(envelope);
  bool is_delivered = true;
  for (const auto& [id, filter] : filters_) {
    is_delivered = filter(envelope) && is_delivered;
  }
  return is_delivered;
}

}  // namespace quorate::simulation
