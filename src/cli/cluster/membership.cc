#include "cli/cluster/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <thread>

#include "cli/cluster/init.h"
#include "cli/cluster/status.h"
#include "node/cluster_file.h"

namespace quorate {
namespace {

constexpr Duration kCommitTimeout = std::chrono::seconds(15);
constexpr Duration kPublishTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(250);

// Tries the writers that are up, one after another.
Result<void> commit_change(const ClusterConfig& config, const MembershipChange& change) {
  Result<void> result = make_error(ErrorCode::kUnavailable, "no writer is up");
  for (const NodeStatus& status : TRY(query_nodes(config)).nodes) {
    if (status.node.role != NodeRole::kWriter || status.state != NodeState::kUp) continue;
    const ControlCall call{.node = status.node, .request = {.membership_change = change}};
    result = TRY(call_nodes(config, {call}, kCommitTimeout)).front().map([](const auto&) {});
    if (result) break;
  }
  return result;
}

Result<void> check_is_down(const ClusterStatus& status, const NodeConfig& node) {
  if (std::ranges::find(status.nodes, node, &NodeStatus::node)->state == NodeState::kDown) {
    return {};
  }
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} is running: stop it first",
                    node.name);
}

// A storage node's id is never reused, because its old process or disk may reappear. A new one is
// above all earlier ones, because nodes treat a gap in the cluster file's ids as a removal.
Result<std::size_t> find_free_index(const ClusterConfig& config, const Membership& membership,
                                    NodeRole role) {
  const std::size_t limit = role == NodeRole::kWriter ? kSlotCount : kMaxStorageNodeCount;
  std::optional<std::size_t> free_index;
  for (std::size_t index = 0; index < limit; ++index) {
    const NodeId id = get_node_id(role, index);
    const bool is_taken = std::ranges::count(config.nodes, id, &NodeConfig::id) > 0 ||
                          std::ranges::count(config.removed_ids, id) > 0 ||
                          membership.find_member(id) != nullptr;
    if (!is_taken && !free_index) free_index = index;
    if (is_taken && role == NodeRole::kStorage) free_index.reset();
  }
  if (free_index) return *free_index;
  return make_error(ErrorCode::kProgramLimitExceeded, "all {} {} ids are taken", limit,
                    get_role_name(role));
}

// The Unix time also exceeds the generations that the cluster file does not show: that of a removed
// writer with the same id, and one that was set in another copy of the file.
NodeGeneration get_next_generation(const NodeConfig& node) {
  const std::int64_t unix_time = std::time(nullptr);
  return std::min<std::int64_t>(std::max<std::int64_t>(node.generation + 1, unix_time),
                                kMaxNodeGeneration);
}

std::uint8_t find_smallest_zone(const std::vector<NodeConfig>& nodes) {
  std::array<std::size_t, kZoneCount> node_counts{};
  for (const NodeConfig& node : nodes) {
    ++node_counts.at(node.zone);
  }
  return std::ranges::min_element(node_counts) - node_counts.begin();
}

}  // namespace

Result<void> publish_nodes(const ClusterConfig& config, const std::filesystem::path& cluster_file,
                           std::span<const NodeConfig> uncertified_nodes) {
  TRY(update_cluster_file(config, cluster_file, uncertified_nodes));
  std::vector<ControlCall> calls;
  calls.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) {
    calls.push_back(
        {.node = node, .request = {.nodes = config.nodes, .removed_ids = config.removed_ids}});
  }
  // A node that misses this still accepts the connections of those that have the new file.
  TRY(call_nodes(config, calls, kPublishTimeout));
  return {};
}

Result<NodeConfig> add_node(const std::filesystem::path& cluster_file, const NewNode& request) {
  ClusterConfig config = TRY(load_cluster_file(cluster_file));
  const Membership membership = TRY(get_membership(TRY(query_nodes(config))));
  NodeConfig node = make_node_config(
      request.role, TRY(find_free_index(config, membership, request.role)), request.host);
  node.zone = request.zone.value_or(find_smallest_zone(get_nodes(config, request.role)));
  if (request.role == NodeRole::kWriter) node.generation = get_next_generation(node);
  TRY(assign_free_ports(config, node));
  config.nodes.push_back(node);
  TRY(publish_nodes(config, cluster_file, {&node, 1}));
  return node;
}

Result<void> set_node_draining(const ClusterConfig& config, const NodeConfig& node,
                               bool is_draining) {
  if (node.role != NodeRole::kStorage) {
    return make_error(ErrorCode::kInvalidParameterValue, "{} is not a storage node", node.name);
  }
  using Kind = MembershipChange::Kind;
  return commit_change(config, {is_draining ? Kind::kDrain : Kind::kCancelDrain, node.id});
}

Result<void> drain_node(const ClusterConfig& config, const NodeConfig& node) {
  TRY(set_node_draining(config, node, true));
  for (std::optional<std::size_t> previous_count;; std::this_thread::sleep_for(kPollInterval)) {
    const Membership membership = TRY(get_membership(TRY(query_nodes(config))));
    const std::size_t count = membership.count_groups(node.id);
    if (count != std::exchange(previous_count, count)) {
      fmt::print("{} holds {} replicas\n", node.name, count);
      std::fflush(stdout);
    }
    if (count == 0) return {};
    if (!membership.find_member(node.id)->is_draining) {
      return make_error(ErrorCode::kQueryCanceled, "the drain of {} was cancelled", node.name);
    }
  }
}

Result<void> remove_writer(const ClusterConfig& config, const NodeConfig& writer) {
  TRY(check_is_down(TRY(query_nodes(config)), writer));
  return commit_change(config, {MembershipChange::Kind::kRemoveWriter, writer.id});
}

Result<void> move_node(const std::filesystem::path& cluster_file, const std::string& name,
                       const std::string& host) {
  ClusterConfig config = TRY(load_cluster_file(cluster_file));
  NodeConfig node = TRY(find_node(config, name));
  TRY(check_is_down(TRY(query_nodes(config)), node));
  const auto position = std::ranges::find(config.nodes, node);
  node.address.host = host;
  node.generation = get_next_generation(node);
  TRY(assign_free_ports(config, node));
  *position = node;
  return publish_nodes(config, cluster_file, {&node, 1});
}

}  // namespace quorate
