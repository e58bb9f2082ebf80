#include "cli/cluster/status.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/client/retry.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/restart_wait.h"
#include "node/cluster_file.h"

namespace quorate {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kStatusTimeout = std::chrono::milliseconds(1200);

std::string_view get_state_name(NodeState state) {
  if (state == NodeState::kDown) return "down";
  if (state == NodeState::kFenced) return "fenced";
  return state == NodeState::kUp ? "up" : "recovering";
}

NodeStatus create_node_status(const ClusterConfig& config, const NodeConfig& node,
                              const Result<NodeReport>& report) {
  NodeStatus status{.node = node, .detail = report ? report->detail : report.error()->message};
  if (node.role == NodeRole::kWriter) status.dsn = format_dsn(config, {&node, 1});
  if (report) {
    status.state = report->is_ready ? NodeState::kUp : NodeState::kRecovering;
    if (report->is_fenced) status.state = NodeState::kFenced;
    status.metrics = report->metrics;
    status.shows_loss = report->shows_loss;
    status.quarantined_snapshots = report->quarantined_snapshots;
    for (const NodeId awaited : report->awaited_nodes) {
      status.awaited_names.push_back(report->membership.find_member(awaited)->info.name);
    }
  }
  return status;
}

std::string quote_shell_argument(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", R"('\'')"}}) + "'";
}

void count_segments(ClusterStatus& status) {
  NodeSet ready_nodes;
  for (const NodeStatus& entry : status.nodes) {
    ready_nodes.set(get_node_index(entry.node.id), entry.state == NodeState::kUp);
  }
  const Placement placement(status.membership);
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    const NodeSet replicas = placement.get_version() == 0
                                 ? NodeSet()
                                 : placement.get_page_nodes(get_first_page(segment));
    ++status.segment_counts.at((replicas & ready_nodes).count());
  }
}

// Returns the number of replicas that are moving between each pair of nodes.
std::map<std::pair<std::string, std::string>, std::size_t> count_moves(
    const Membership& membership) {
  std::map<std::pair<std::string, std::string>, std::size_t> counts;
  const auto count_move = [&](NodeId source, NodeId target) {
    ++counts[{membership.find_member(source)->info.name,
              membership.find_member(target)->info.name}];
  };
  for (const ReplicaGroup& group : membership.groups) {
    if (const ReplicaMove* const move = group.find_move()) {
      count_move(group.replicas.at(move->replica_index).node, move->learner);
    }
    for (const Retirement& retirement : group.get_retirements()) {
      count_move(retirement.predecessor.node, group.replicas.at(retirement.replica_index).node);
    }
  }
  return counts;
}

// A replica that is not up can still vote for a writer that reaches it.
std::string describe_missing_quorum(const ClusterStatus& status) {
  const auto writer = std::ranges::find_if(status.nodes, [](const NodeStatus& entry) {
    return entry.node.role == NodeRole::kWriter && entry.state == NodeState::kUp;
  });
  if (writer == status.nodes.end()) return ": no write quorum";
  return fmt::format(", but {} had a write quorum 2 s ago", writer->node.name);
}

bool is_draining(const Membership& membership, NodeId node) {
  const Member* const member = membership.find_member(node);
  return member != nullptr && member->is_draining;
}

Json convert_node_status(const NodeStatus& status, const Membership& membership) {
  Json json = {
      {"name", status.node.name},
      {"role", get_role_name(status.node.role)},
      {"zone", get_zone_name(status.node.zone)},
      {"pid", status.pid ? Json(*status.pid) : Json()},
      {"state", get_state_name(status.state)},
      {"data_dir", status.data_directory ? Json(status.data_directory->native()) : Json()}};
  if (!status.dsn.empty()) json["dsn"] = status.dsn;
  json["address"] = format_socket_address(status.node.address);
  if (status.node.metrics_address) {
    json["metrics_address"] = format_socket_address(*status.node.metrics_address);
  }
  if (status.node.role == NodeRole::kStorage) {
    json["replicas"] = membership.count_groups(status.node.id);
    json["draining"] = is_draining(membership, status.node.id);
    json["restart_waits_for"] = status.awaited_names;
    json["quarantine"] = status.quarantined_snapshots;
  }
  json["detail"] = status.detail;
  json["metrics"] = Json::object();
  for (const auto& [name, value] : status.metrics) {
    json["metrics"][name] = value;
  }
  return json;
}

Result<std::vector<Result<NodeReport>>> collect_reports(const ClusterConfig& config,
                                                        Duration timeout) {
  std::vector<ControlCall> calls;
  calls.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) {
    calls.push_back({.node = node});
  }
  return call_nodes(config, calls, timeout);
}

ClusterStatus summarize_reports(const ClusterConfig& config,
                                const std::vector<Result<NodeReport>>& reports) {
  ClusterStatus status{.membership = {.segment_count = config.segment_count}};
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const Result<NodeReport>& report = reports[index];
    status.nodes.push_back(create_node_status(config, config.nodes[index], report));
    // A forced restart may have discarded the membership of a fenced node.
    if (report && !report->is_fenced && report->membership.version > status.membership.version) {
      status.membership = report->membership;
    }
  }
  count_segments(status);
  return status;
}

// A node that was started by hand holds no lock, and the directory of a running one may be renamed.
bool is_own_report(const ClusterDirectory& directory, const NodeConfig& node,
                   const NodeReport& report) {
  std::error_code ignored_error;
  return directory.find_process(node) == report.pid ||
         std::filesystem::equivalent(directory.get_cluster_file(), report.cluster_file,
                                     ignored_error) ||
         std::filesystem::equivalent(directory.get_data_directory(node), report.data_directory,
                                     ignored_error);
}

}  // namespace

Result<ClusterStatus> query_nodes(const ClusterConfig& config, Duration timeout) {
  return summarize_reports(config, TRY(collect_reports(config, timeout)));
}

Result<ClusterStatus> query_nodes(const ClusterConfig& config) {
  return query_nodes(config, kStatusTimeout);
}

Result<Membership> get_membership(const ClusterStatus& status) {
  if (status.membership.version > 0) return status.membership;
  return make_error(ErrorCode::kUnavailable, "no node that knows the membership is running");
}

Result<ClusterStatus> get_cluster_status(const std::filesystem::path& data_directory) {
  const ClusterDirectory directory(data_directory);
  const ClusterConfig config = TRY(directory.load_config());
  std::vector<Result<NodeReport>> reports = TRY(collect_reports(config, kStatusTimeout));
  NodeSet taken_nodes;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    if (!reports[index] || is_own_report(directory, node, *reports[index])) continue;
    taken_nodes.set(get_node_index(node.id));
    reports[index] =
        make_error(ErrorCode::kUnavailable, "its address is in use by process {} of {}",
                   reports[index]->pid, reports[index]->cluster_file);
  }
  ClusterStatus status = summarize_reports(config, reports);
  status.location_option = "--data-dir " + quote_shell_argument(data_directory);
  for (NodeStatus& node : status.nodes) {
    node.pid = directory.find_process(node.node);
    node.data_directory = directory.get_data_directory(node.node);
    node.is_address_taken = taken_nodes.test(get_node_index(node.node.id));
    if (!node.pid && node.state == NodeState::kDown && !node.is_address_taken)
      node.detail = "not running";
  }
  return status;
}

Result<void> check_addresses_are_own(const std::filesystem::path& data_directory) {
  const ClusterStatus status = TRY(get_cluster_status(data_directory));
  const auto taken = std::ranges::find_if(status.nodes, &NodeStatus::is_address_taken);
  if (taken == status.nodes.end()) return {};
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{}: {}", taken->node.name,
                    taken->detail);
}

Result<ClusterStatus> get_remote_cluster_status(const std::filesystem::path& cluster_file) {
  ClusterStatus status = TRY(query_nodes(TRY(load_cluster_file(cluster_file))));
  status.location_option = "--cluster-file " + quote_shell_argument(cluster_file);
  return status;
}

Result<std::vector<std::string>> get_running_writer_dsns(const ClusterStatus& status) {
  std::vector<std::string> dsns;
  for (const NodeStatus& node : status.nodes) {
    if (!node.dsn.empty() && node.state == NodeState::kUp) dsns.push_back(node.dsn);
  }
  if (dsns.empty()) return make_error(ErrorCode::kUnavailable, "no writer is up");
  return dsns;
}

Result<std::vector<std::string>> wait_for_writer_dsns(
    const std::function<Result<ClusterStatus>()>& get_status) {
  constexpr auto kPollInterval = std::chrono::milliseconds(100);
  const auto deadline = std::chrono::steady_clock::now() + client::kConnectRetryTimeout;
  while (true) {
    Result<std::vector<std::string>> dsns = get_running_writer_dsns(TRY(get_status()));
    if (dsns || std::chrono::steady_clock::now() >= deadline) return dsns;
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string format_status_json(const ClusterStatus& status) {
  Json json = {{"nodes", Json::array()},
               {"segments_by_replicas_up", status.segment_counts},
               {"membership_version", status.membership.version},
               {"moves", Json::array()},
               {"restart_waits_for", get_awaited_names(status)}};
  const std::optional<RestartWait> wait = find_restart_wait(status);
  json["force_restart_command"] = wait && !wait->lacks_quorum ? Json(wait->force_command) : Json();
  for (const auto& [nodes, count] : count_moves(status.membership)) {
    json["moves"].push_back({{"from", nodes.first}, {"to", nodes.second}, {"replicas", count}});
  }
  for (const NodeStatus& node : status.nodes) {
    json["nodes"].push_back(convert_node_status(node, status.membership));
  }
  return json.dump(/*indent=*/2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) +
         "\n";
}

std::string format_status_table(const ClusterStatus& status) {
  std::string text;
  const auto add_row = [&](const auto&... cells) {
    text += fmt::format("{:<12} {:<8} {:<5} {:<8} {:<11} {:<22} {:<9} {}", cells...);
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  };
  add_row("NAME", "ROLE", "ZONE", "PID", "STATE", "ADDRESS", "REPLICAS", "DETAIL");
  for (const NodeStatus& entry : status.nodes) {
    const NodeConfig& node = entry.node;
    const std::string replicas = node.role == NodeRole::kWriter
                                     ? "-"
                                     : std::to_string(status.membership.count_groups(node.id));
    const bool shows_drain = entry.detail.empty() && is_draining(status.membership, node.id);
    add_row(node.name, get_role_name(node.role), get_zone_name(node.zone),
            entry.pid ? std::to_string(*entry.pid) : "-", get_state_name(entry.state),
            format_socket_address(node.sql_address.value_or(node.address)), replicas,
            shows_drain ? "draining" : entry.detail);
  }
  text += '\n';
  for (std::size_t up_count = 0; up_count <= kReplicaCount; ++up_count) {
    if (status.segment_counts.at(up_count) == 0) continue;
    text += fmt::format("{} segments with {} of {} replicas up{}\n",
                        status.segment_counts.at(up_count), up_count, kReplicaCount,
                        up_count < kQuorum ? describe_missing_quorum(status) : "");
  }
  for (const auto& [nodes, count] : count_moves(status.membership)) {
    text += fmt::format("{} replicas moving from {} to {}\n", count, nodes.first, nodes.second);
  }
  for (const NodeStatus& entry : status.nodes) {
    for (const std::string& name : entry.quarantined_snapshots) {
      text += fmt::format(
          "{} keeps replicas that have moved away in quarantine/{}, until the cluster is healthy\n",
          entry.node.name, name);
    }
  }
  if (const std::optional<RestartWait> wait = find_restart_wait(status)) {
    text += wait->format_description();
  }
  return text;
}

}  // namespace quorate
