#include "cli/cluster/membership.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <ctime>
#include <set>
#include <thread>

#include "cli/cluster/init.h"
#include "cli/cluster/status.h"
#include "node/cluster_file.h"
#include "runtime/file.h"

namespace quorate {
namespace {

constexpr Duration kCommitTimeout = std::chrono::seconds(15);
constexpr Duration kPublishTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(250);

// Tries the writers that are up, one after another. Returns a membership that includes change.
Result<Membership> commit_change(const ClusterConfig& config, const MembershipChange& change) {
  Result<Membership> result = make_error(ErrorCode::kUnavailable, "no writer is up");
  for (const NodeStatus& status : TRY(query_nodes(config)).nodes) {
    if (status.node.role != NodeRole::kWriter || status.state != NodeState::kUp) continue;
    const ControlCall call{.node = status.node, .request = {.membership_change = change}};
    result =
        TRY(call_nodes(config, {call}, kCommitTimeout)).front().map([](const NodeReport& report) {
          return report.membership;
        });
    if (result) break;
  }
  return result;
}

Result<Membership> commit_draining(const ClusterConfig& config, const NodeConfig& node,
                                   bool is_draining) {
  if (node.role != NodeRole::kStorage) {
    return make_error(ErrorCode::kInvalidParameterValue, "{} is not a storage node", node.name);
  }
  using Kind = MembershipChange::Kind;
  return commit_change(config, {is_draining ? Kind::kDrain : Kind::kCancelDrain, node.id});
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
  const std::size_t limit = role == NodeRole::kWriter ? kSlotCount : kNodeIdLimit - kSlotCount;
  std::set<NodeId> taken_ids(config.removed_ids.begin(), config.removed_ids.end());
  for (const NodeConfig& node : config.nodes) {
    taken_ids.insert(node.id);
  }
  for (const Member& member : membership.members) {
    taken_ids.insert(member.info.id);
  }
  std::optional<std::size_t> free_index;
  for (std::size_t index = 0; index < limit; ++index) {
    const bool is_taken = taken_ids.contains(get_node_id(role, index));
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

Failure make_outdated_error(NodeId node, std::string_view change) {
  return make_error(ErrorCode::kConfigFileError,
                    "the cluster file is outdated: it does not show that the node with id {} was "
                    "{}. Use the file that the last command has written",
                    get_node_index(node), change);
}

// The running nodes would disconnect the nodes that a published file omits or has at an old
// address.
Result<void> check_is_current(const ClusterConfig& config, const ClusterStatus& status) {
  const auto is_removed = [&](NodeId id) { return std::ranges::count(config.removed_ids, id) > 0; };
  const auto is_omitted = [&](NodeId id) {
    // An omitted writer still connects, and a removed one leaves no trace in the file.
    if (id < get_node_id(NodeRole::kStorage, 0)) return false;
    // Release 0.1.0 removed a drained node without adding it to removed_ids.
    const Member* const member = status.membership.find_member(id);
    const bool is_drained =
        member != nullptr && member->is_draining && status.membership.count_groups(id) == 0;
    return std::ranges::count(config.nodes, id, &NodeConfig::id) == 0 && !is_removed(id) &&
           !is_drained;
  };
  for (const Member& member : status.membership.members) {
    if (is_omitted(member.info.id)) return make_outdated_error(member.info.id, "added");
  }
  for (const NodeStatus& reporter : status.nodes) {
    for (const KnownNode& known : reporter.known_nodes) {
      const auto listed = std::ranges::find(config.nodes, known.id, &NodeConfig::id);
      if (known.is_removed && !is_removed(known.id))
        return make_outdated_error(known.id, "removed");
      if (listed != config.nodes.end() && listed->generation < known.generation) {
        return make_outdated_error(known.id, fmt::format("given generation {}", known.generation));
      }
      if (is_omitted(known.id)) return make_outdated_error(known.id, "added");
    }
  }
  return {};
}

// A cluster file that is current, and that no other command changes while this object exists.
struct LockedClusterFile {
  FileDescriptor lock;
  ClusterConfig config;
  ClusterStatus status;
};

Result<LockedClusterFile> lock_cluster_file(const std::filesystem::path& path) {
  // The lock is on the directory, because each change replaces the file.
  const std::filesystem::path directory = (std::filesystem::current_path() / path).parent_path();
  FileDescriptor lock = TRY(open_file(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get_number(), LOCK_EX) != 0) return make_file_error("lock", directory);
  ClusterConfig config = TRY(load_cluster_file(path));
  ClusterStatus status = TRY(query_nodes(config));
  TRY(check_is_current(config, status));
  return LockedClusterFile{std::move(lock), std::move(config), std::move(status)};
}

Result<ClusterConfig> omit_node(ClusterConfig config, const NodeConfig& node) {
  if (std::erase_if(config.nodes, [&](const NodeConfig& other) { return other.id == node.id; }) >
          0 &&
      node.role == NodeRole::kStorage) {
    config.removed_ids.push_back(node.id);
  }
  if (const Result<void> result = validate_cluster_config(config); !result) {
    return make_error(result.error()->code, "without {}: {}", node.name, result.error()->message);
  }
  return config;
}

// Removes a writer that is down from the membership.
Result<void> remove_writer(const ClusterConfig& config, const NodeConfig& writer) {
  TRY(check_is_down(TRY(query_nodes(config)), writer));
  TRY(commit_change(config, {MembershipChange::Kind::kRemoveWriter, writer.id}));
  return {};
}

// Rewrites the cluster file, issues certificates, and gives the running nodes the new addresses.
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

}  // namespace

Result<NodeConfig> add_node(const std::filesystem::path& cluster_file, const NewNode& request) {
  auto [lock, config, status] = TRY(lock_cluster_file(cluster_file));
  const Membership membership = TRY(get_membership(status));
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
  TRY(commit_draining(config, node, is_draining));
  return {};
}

Result<void> drain_node(const ClusterConfig& config, const NodeConfig& node) {
  Membership membership = TRY(commit_draining(config, node, /*is_draining=*/true));
  for (std::optional<std::size_t> previous_count;; std::this_thread::sleep_for(kPollInterval)) {
    // The nodes that answer this poll may all have a membership from before the drain.
    if (Membership reported = TRY(get_membership(TRY(query_nodes(config))));
        reported.version > membership.version) {
      membership = std::move(reported);
    }
    const std::size_t count = membership.count_groups(node.id);
    if (count != std::exchange(previous_count, count)) {
      fmt::print("{} holds {} replicas\n", node.name, count);
      std::fflush(stdout);
    }
    if (const Member* const member = membership.find_member(node.id);
        member == nullptr || !member->is_draining) {
      return make_error(ErrorCode::kQueryCanceled, "the drain of {} was cancelled", node.name);
    }
    if (count == 0) return {};
  }
}

Result<NodeConfig> remove_node(const std::filesystem::path& cluster_file, const std::string& name,
                               absl::FunctionRef<Result<void>(const NodeConfig&)> stop_node) {
  LockedClusterFile file = TRY(lock_cluster_file(cluster_file));
  NodeConfig node = TRY(find_node(file.config, name));
  TRY(omit_node(file.config, node));
  // A drain can take hours, and may need other commands to finish.
  file.lock = FileDescriptor();
  // Only a writer that is up proves that the reported membership is current.
  TRY(get_running_writer_dsns(file.status));
  const bool is_member = TRY(get_membership(file.status)).find_member(node.id) != nullptr;
  if (node.role == NodeRole::kStorage && (is_member || !check_is_down(file.status, node))) {
    TRY(drain_node(file.config, node));
  }
  TRY(stop_node(node));
  if (node.role == NodeRole::kWriter) TRY(remove_writer(file.config, node));
  file = TRY(lock_cluster_file(cluster_file));
  TRY(publish_nodes(TRY(omit_node(file.config, node)), cluster_file, {}));
  return node;
}

Result<void> move_node(const std::filesystem::path& cluster_file, const std::string& name,
                       const std::string& host) {
  auto [lock, config, status] = TRY(lock_cluster_file(cluster_file));
  NodeConfig node = TRY(find_node(config, name));
  TRY(check_is_down(status, node));
  const auto position = std::ranges::find(config.nodes, node);
  node.address.host = host;
  node.generation = get_next_generation(node);
  TRY(assign_free_ports(config, node));
  *position = node;
  return publish_nodes(config, cluster_file, {&node, 1});
}

}  // namespace quorate
