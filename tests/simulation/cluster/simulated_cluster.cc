#include "tests/simulation/cluster/simulated_cluster.h"

#include <algorithm>

namespace quorate::simulation {
namespace {

static_assert(kMaxStorageNodeCount + 2 * kMaxWriterCount <= kNodeIdLimit);

NodeInfo create_node_info(NodeId id) {
  return {.id = id,
          .name = fmt::format("node{}", get_node_index(id)),
          .zone = static_cast<std::uint8_t>(get_node_index(id) % kZoneCount)};
}

Topology create_topology(const ClusterOptions& options) {
  CHECK(options.storage_node_count <= kMaxStorageNodeCount &&
        options.writer_count <= kMaxWriterCount);
  Topology topology{.segment_count = options.segment_count};
  for (std::size_t index = 0; index < options.storage_node_count; ++index) {
    topology.storage_nodes.push_back(create_node_info(get_storage_id(index)));
  }
  for (std::size_t slot = 0; slot < options.writer_count; ++slot) {
    topology.writers.push_back(create_node_info(get_writer_id(static_cast<Slot>(slot))));
  }
  return topology;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options),
      random_(options.seed),
      placement_(create_topology(options)),
      all_nodes_(placement_.get_storage_nodes()),
      scheduler_(options.prints_trace),
      network_(scheduler_, random_.fork()),
      devices_(options.storage_node_count) {
  network_.set_filter(std::bind_front(&SimulatedCluster::filter_message, this));
  for (const NodeId node : get_storage_nodes()) {
    start_storage_node(node, /*creates_volume=*/true);
  }
  for (const NodeInfo& writer : placement_.get_topology().writers) {
    writers_.push_back(writer.id);
    all_nodes_.insert(all_nodes_.end(), {writer.id, get_rival_writer_id(get_slot(writer.id))});
    start_node(writer.id);
  }
}

void SimulatedCluster::start_node(NodeId node) {
  if (find_process(node) != nullptr) return;
  scheduler_.print_trace("node {} starts", get_node_index(node));
  if (is_storage_node(node)) {
    start_storage_node(node, /*creates_volume=*/false);
    return;
  }
  auto process =
      std::make_unique<WriterProcess>(scheduler_, network_, node, random_.fork(),
                                      placement_.get_topology(), options_.engine, get_slot(node));
  process->engine.start();
  processes_.at(get_node_index(node)) = std::move(process);
}

void SimulatedCluster::start_storage_node(NodeId node, bool creates_volume) {
  StorageOptions options = options_.storage;
  options.creates_volume = creates_volume;
  auto process =
      std::make_unique<StorageProcess>(scheduler_, network_, node, random_.fork(),
                                       placement_.get_topology(), options, get_device(node));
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

bool SimulatedCluster::filter_message(NodeId sender, NodeId destination, std::string_view encoded) {
  const Result<Message> message = decode<Message>(encoded);
  CHECK(message, "node {} sent an invalid message", get_node_index(sender));
  if (scheduler_.prints_trace()) {
    scheduler_.print_trace("{} -> {} {}", get_node_index(sender), get_node_index(destination),
                           describe_message(*message));
  }
  const Envelope envelope{sender, destination, *message, encoded};
  observer_.observe(envelope);
  bool is_delivered = true;
  for (const auto& [id, filter] : filters_) {
    is_delivered = filter(envelope) && is_delivered;
  }
  return is_delivered;
}

}  // namespace quorate::simulation
