#include "cli/repository/volume_client.h"

#include <spdlog/spdlog.h>

#include "node/cluster_file.h"
#include "protocol/reference_clocks.h"

namespace quorate {
namespace {

// A silent node delays the archive by this much.
constexpr Duration kStatusTimeout = std::chrono::milliseconds(500);
constexpr Duration kReloadInterval = std::chrono::seconds(2);
// A smaller difference can be the delay of a message.
constexpr Duration kMinClockLead = std::chrono::seconds(1);

Result<LogPosition> find_target(const std::vector<DescribedNode>& nodes, Slot slot,
                                std::string_view last_error) {
  std::vector<LogPosition> positions;
  for (const DescribedNode& node : nodes) {
    const std::optional<RetainedLog>& log = node.description.logs.at(slot);
    if (log && log->last_durable) positions.push_back(*log->last_durable);
  }
  if (positions.size() < kQuorum) {
    return make_error(ErrorCode::kUnavailable, "{} replicas of log {} have answered, expected {}{}",
                      positions.size(), slot, kQuorum, last_error);
  }
  // At most two replicas lack a chosen entry.
  std::ranges::sort(positions);
  return positions[kReplicaCount - kQuorum];
}

// A replica is absent if the cluster file lacks its node, or if it has just started.
bool has_every_replica(const std::vector<DescribedNode>& nodes, Slot slot) {
  const ReplicaGroup& group = nodes.front().description.membership.groups.at(slot);
  return std::ranges::all_of(group.replicas, [&](const Assignment& replica) {
    return std::ranges::any_of(nodes, [&](const DescribedNode& described) {
      return described.node.id == replica.node && described.description.logs.at(slot);
    });
  });
}

}  // namespace

HistoryMatch VolumeStatus::get_match(Slot slot) const {
  HistoryMatch match = HistoryMatch::kUnknown;
  for (const DescribedNode& node : nodes) {
    const std::optional<RetainedLog>& log = node.description.logs.at(slot);
    if (log && log->match != HistoryMatch::kUnknown && match != HistoryMatch::kSame) {
      match = log->match;
    }
  }
  return match;
}

LogHeaders VolumeStatus::get_last_chosen(LogHeaders headers) const {
  for (const DescribedNode& node : nodes) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const std::optional<RetainedLog>& log = node.description.logs.at(slot);
      if (log && log->last_chosen.position > headers.at(slot).position) {
        headers.at(slot) = log->last_chosen;
      }
    }
  }
  return headers;
}

Result<std::unique_ptr<VolumeClient>> VolumeClient::create(
    const std::filesystem::path& cluster_file) {
  const ClusterConfig config = TRY(load_cluster_file(cluster_file));
  return std::make_unique<VolumeClient>(cluster_file, config,
                                        TRY(load_control_credentials(config)));
}

Result<void> VolumeClient::reload_config() {
  ClusterConfig config = TRY(load_cluster_file(cluster_file_));
  if (config.cluster_id != config_.cluster_id) {
    return make_error(ErrorCode::kConfigFileError, "{} now describes another cluster",
                      cluster_file_.native());
  }
  control_.set_credentials(TRY(load_control_credentials(config)));
  config_ = std::move(config);
  return {};
}

Result<VolumeStatus> VolumeClient::query_status(const std::optional<ArchiveHold>& hold,
                                                const LogHeaders& known_entries) {
  std::string last_error;
  if (const auto now = std::chrono::steady_clock::now(); now >= next_reload_time_) {
    next_reload_time_ = now + kReloadInterval;
    // The previous configuration may still reach a quorum.
    if (const auto result = reload_config(); !result) last_error = "; " + result.error()->message;
  }
  std::vector<ControlCall> calls;
  for (const NodeConfig& node : get_nodes(config_, NodeRole::kStorage)) {
    calls.push_back({node, {.backup = DescribeVolumeRequest{hold, known_entries}}});
  }
  const auto query_start_time = std::chrono::steady_clock::now();
  VolumeStatus status{.local_start_time = get_unix_time()};
  std::vector<Result<NodeReport>> reports = control_.call_nodes(calls, kStatusTimeout);

  // M1, R6: a quorum has one membership and one history.
  std::map<std::pair<MembershipVersion, std::uint32_t>, std::vector<DescribedNode>> groups;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    if (auto reply = take_reply<VolumeDescription>(calls[index].node, reports[index])) {
      auto& group = groups[{reply->membership.version, reply->history_id}];
      group.push_back({calls[index].node, std::move(*reply)});
    } else {
      last_error = "; " + reply.error()->message;
    }
  }
  for (auto& [key, nodes] : groups) {
    if (nodes.size() >= status.nodes.size() && key.first > 0) status.nodes = std::move(nodes);
  }
  status.has_every_node = status.nodes.size() == calls.size();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    status.targets.at(slot) = TRY(find_target(status.nodes, slot, last_error));
    status.has_every_node &= has_every_replica(status.nodes, slot);
  }
  limit_start_time(
      status, std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - query_start_time));
  return status;
}

// B1: a restore compares its time with commit times, which are on the writers' clocks.
void VolumeClient::limit_start_time(VolumeStatus& status, Duration query_duration) {
  std::vector<WallTime> writer_times;
  std::vector<WallTime> system_times;
  for (const auto& [node, description] : status.nodes) {
    system_times.emplace_back(Duration(description.system_time));
    if (description.writer_time) writer_times.emplace_back(Duration(*description.writer_time));
  }
  const auto find_median = [&](const std::vector<WallTime>& times) {
    return select_closest_median(times, WallTime(Duration(status.local_start_time)))
        .time_since_epoch()
        .count();
  };
  status.storage_time = find_median(system_times);
  const UnixTime reply_time =
      writer_times.empty() ? status.storage_time : find_median(writer_times);
  status.node_time = std::min(status.storage_time, reply_time);
  is_clock_lead_confirmed_ =
      !writer_times.empty() && Duration(status.storage_time - reply_time) <= kMinClockLead;
  const Duration lead(status.local_start_time - reply_time);
  if (lead > kMinClockLead && clock_lead_ == 0) {
    spdlog::warn("this machine's clock is {} s ahead of the cluster's, whose time the archive uses",
                 std::chrono::round<std::chrono::seconds>(lead).count());
  }
  clock_lead_ = lead > kMinClockLead ? lead.count() : 0;
  status.start_time = std::min(status.local_start_time, reply_time - query_duration.count());
}

Result<void> VolumeClient::check_volume(const VolumeIdentity& volume) const {
  if (volume.cluster_id == config_.cluster_id && volume.segment_count == config_.segment_count) {
    return {};
  }
  return make_error(ErrorCode::kConfigFileError,
                    "the repository belongs to the cluster with cluster_id {}, not to {}",
                    volume.cluster_id, config_.cluster_id);
}

}  // namespace quorate
