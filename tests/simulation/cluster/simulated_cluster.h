#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "tests/simulation/cluster/process.h"
#include "tests/simulation/cluster/protocol_observer.h"

namespace quorate::simulation {

struct ClusterOptions {
  std::uint64_t seed = 0;
  std::size_t storage_node_count = kReplicaCount;
  std::size_t writer_count = 2;
  std::uint32_t segment_count = 1;
  StorageOptions storage;
  // The initial SimulatedDevice::cold_log_capacity.
  std::uint64_t cold_log_capacity = 0;
  EngineOptions engine;
  // If positive, each client of a writer acts like a thread of its own: outside the writer's lock,
  // it is delayed with this probability wherever another thread could interfere.
  double preemption_probability = 0;
  // Whether replicas may move during the run.
  bool changes_membership = false;
  bool prints_trace = false;
};

inline constexpr std::size_t kMaxStorageNodeCount = 16;
inline constexpr std::size_t kMaxWriterCount = 8;

// Storage node i is in zone i % kZoneCount.
constexpr NodeId get_storage_id(std::size_t index) {
  return static_cast<NodeId>(index);
}

constexpr NodeId get_writer_id(Slot slot) {
  return static_cast<NodeId>(kMaxStorageNodeCount + slot);
}

// A second process that competes for slot. It is not in the topology.
constexpr NodeId get_rival_writer_id(Slot slot) {
  return static_cast<NodeId>(kMaxStorageNodeCount + kMaxWriterCount + slot);
}

constexpr bool is_storage_node(NodeId node) {
  return get_node_index(node) < kMaxStorageNodeCount;
}

constexpr bool is_rival_writer(NodeId node) {
  return node >= get_rival_writer_id(0);
}

// Requires a writer or a rival writer.
constexpr Slot get_slot(NodeId node) {
  return static_cast<Slot>((get_node_index(node) - kMaxStorageNodeCount) % kMaxWriterCount);
}

NodeInfo create_node_info(NodeId id);

enum class CrashKind : std::uint8_t {
  // Peers see their connections close.
  kKill,
  kPowerLoss,
};

// Production storage nodes and writers on a simulated runtime. Every message is shown to the
// protocol observer, so each use of this class checks the observer's invariants.
class SimulatedCluster {
 public:
  // Sees every message, and returns false to drop it. It must not start or crash a process, but may
  // schedule that.
  using Filter = std::function<bool(const Envelope&)>;
  enum class FilterId : std::size_t {};

  // Starts every node of a new volume.
  explicit SimulatedCluster(const ClusterOptions& options);

  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  // Returns the newest membership that a node has announced.
  [[nodiscard]] const Placement& get_placement() const { return placement_; }

  [[nodiscard]] const std::vector<NodeId>& get_storage_nodes() const { return storage_nodes_; }
  [[nodiscard]] const std::vector<NodeId>& get_writers() const { return writers_; }
  // Returns the storage nodes, the writers and their possible rivals.
  [[nodiscard]] const std::vector<NodeId>& get_all_nodes() const { return all_nodes_; }

  Scheduler& get_scheduler() { return scheduler_; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedDevice& get_device(NodeId node) { return devices_.at(get_node_index(node)); }
  [[nodiscard]] const ProtocolObserver& get_observer() const { return observer_; }
  // The observer's invariants hold only within the fault limit.
  void set_observing(bool is_observing) { is_observing_ = is_observing; }

  // These return null if the node is down.
  Process* find_process(NodeId node) { return processes_.at(get_node_index(node)).get(); }
  StorageProcess* find_storage(NodeId node) {
    return dynamic_cast<StorageProcess*>(find_process(node));
  }
  WriterProcess* find_writer(NodeId node) {
    return dynamic_cast<WriterProcess*>(find_process(node));
  }

  // Starts a storage node that joins the volume. Nodes that start from now on are configured with
  // it.
  NodeId add_storage_node();
  // Asks a writer, if it is running, to commit the change in the background.
  void set_draining(NodeId writer, NodeId node, bool is_draining);

  // Has no effect if the node is running.
  void start_node(NodeId node);
  // Requires that the node is down.
  void start_storage_node(NodeId node, bool creates_volume);
  // Has no effect if the node is down.
  void crash_node(NodeId node, CrashKind kind = CrashKind::kKill);

  FilterId add_filter(Filter filter);
  void remove_filter(FilterId id) { filters_.erase(id); }

  // Returns whether node is running and, as a writer, available or, as a storage node, recovered.
  bool is_ready(NodeId node);
  // Returns whether a storage node has recovered since its latest promotion, if it had any.
  bool has_completed_promotion(NodeId node);
  // Returns whether every node of the topology is ready.
  bool is_healthy();

 private:
  void record_membership(const Membership& membership);
  void observe_delivery(NodeId destination, std::string_view encoded);
  bool filter_message(NodeId sender, NodeId destination, std::string_view encoded);

  ClusterOptions options_;
  Random random_;
  Topology topology_;
  Placement placement_;
  std::map<MembershipVersion, Membership> memberships_;
  // Per node, the latest version that assigned it a replica, until the node has recovered.
  std::map<NodeId, MembershipVersion> pending_promotions_;
  std::vector<NodeId> storage_nodes_;
  std::vector<NodeId> writers_;
  std::vector<NodeId> all_nodes_;
  Scheduler scheduler_;
  SimulatedNetwork network_;
  ProtocolObserver observer_;
  bool is_observing_ = true;
  std::map<FilterId, Filter> filters_;
  std::size_t filter_count_ = 0;
  std::vector<SimulatedDevice> devices_;
  std::array<std::unique_ptr<Process>, kNodeIdLimit> processes_;
};

}  // namespace quorate::simulation
