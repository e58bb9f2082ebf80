#include "cli/cluster/verify.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/client/maintenance_session.h"
#include "cli/cluster/status.h"
#include "protocol/placement.h"

namespace quorate {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(5);
// Several checkpoint intervals.
constexpr auto kCheckpointTimeout = std::chrono::seconds(60);

// The open transaction keeps the storage nodes from collecting the page versions of snapshot.
struct PinnedSnapshot {
  client::Connection connection;
  Snapshot snapshot;
};

struct ReplicaScan {
  NodeConfig node;
  DigestReply progress;
};

Result<PinnedSnapshot> pin_snapshot(const ClusterConfig& config, const NodeConfig& writer) {
  client::Connection connection =
      TRY(client::Connection::open(format_dsn(config, {&writer, 1}), kCallTimeout));
  TRY(apply_maintenance_settings(connection));
  TRY(connection.execute("BEGIN READ ONLY; SELECT count(*) FROM pg_tables"));
  const NodeReport report =
      TRY(TRY(call_nodes(config, {{writer, {.pins_snapshot = true}}}, kCallTimeout)).front());
  return PinnedSnapshot{std::move(connection), report.applied};
}

Result<PinnedSnapshot> pin_snapshot_on_any_writer(const ClusterConfig& config) {
  std::string causes;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != NodeRole::kWriter) continue;
    Result<PinnedSnapshot> pinned = pin_snapshot(config, node);
    if (pinned) return pinned;
    causes += fmt::format("\n{}: {}", node.name, pinned.error()->message);
  }
  return make_error(ErrorCode::kConnectionFailure, "no writer provides a snapshot:{}", causes);
}

// Makes one call to each replica that has not finished. Returns whether one of them advanced.
Result<bool> advance_scans(const ClusterConfig& config, const Snapshot& snapshot,
                           std::vector<ReplicaScan>& scans) {
  std::vector<ControlCall> calls;
  for (const auto& [node, progress] : scans) {
    calls.push_back({.node = node});
    if (progress.next_page) calls.back().request.digest = {snapshot, *progress.next_page};
  }
  const std::vector<Result<NodeReport>> reports = TRY(call_nodes(config, calls, kCallTimeout));
  bool has_advanced = false;
  for (std::size_t index = 0; index < scans.size(); ++index) {
    auto& [node, progress] = scans[index];
    const Result<NodeReport>& report = reports[index];
    if (!report) {
      return make_error(report.error()->code, "{}: {}", node.name, report.error()->message);
    }
    if (!report->digest) continue;
    has_advanced = has_advanced || report->digest->next_page != progress.next_page;
    progress.digest.add(report->digest->digest);
    progress.next_page = report->digest->next_page;
  }
  return has_advanced;
}

Result<void> check_storage_nodes_answer(const ClusterStatus& status) {
  for (const NodeStatus& entry : status.nodes) {
    if (entry.node.role != NodeRole::kStorage || entry.state != NodeState::kDown) continue;
    return make_error(ErrorCode::kUnavailable, "{} is down: {}", entry.node.name, entry.detail);
  }
  return {};
}

// Updates placement and starts over if a replica of segment has moved.
Result<NamesByDigest> digest_current_replicas(const ClusterConfig& config, Placement& placement,
                                              const Snapshot& snapshot, SegmentId segment) {
  while (true) {
    Result<NamesByDigest> digests = digest_replicas(config, placement, snapshot, segment);
    if (digests) return digests;
    const ReplicaGroup scanned = placement.get_membership().groups.at(segment);
    placement = Placement(TRY(get_membership(TRY(query_nodes(config, kCallTimeout)))));
    if (placement.get_membership().groups.at(segment).replicas == scanned.replicas) return digests;
  }
}

}  // namespace

Result<NamesByDigest> digest_replicas(const ClusterConfig& config, const Placement& placement,
                                      const Snapshot& snapshot, SegmentId segment) {
  std::vector<ReplicaScan> scans;
  for (const NodeConfig& node : config.nodes) {
    if (!find_replica_index(placement.get_segment_replicas(segment), node.id)) continue;
    scans.push_back({node, {.next_page = get_first_page(segment)}});
  }
  if (scans.size() < kReplicaCount) {
    return make_error(ErrorCode::kConfigFileError, "the cluster file lacks a replica of segment {}",
                      segment);
  }
  const auto is_unfinished = [](const ReplicaScan& scan) {
    return scan.progress.next_page.has_value();
  };
  for (auto advance_time = client::Clock::now(); std::ranges::any_of(scans, is_unfinished);) {
    if (TRY(advance_scans(config, snapshot, scans))) advance_time = client::Clock::now();
    if (client::Clock::now() - advance_time > kCheckpointTimeout) {
      return make_error(ErrorCode::kQueryCanceled, "{} has not stored the snapshot within {} s",
                        std::ranges::find_if(scans, is_unfinished)->node.name,
                        kCheckpointTimeout.count());
    }
  }
  NamesByDigest names_by_digest;
  for (const auto& [node, progress] : scans) {
    names_by_digest[progress.digest].push_back(node.name);
  }
  return names_by_digest;
}

Result<void> verify_replicas(const ClusterConfig& config) {
  const PinnedSnapshot pinned = TRY(pin_snapshot_on_any_writer(config));
  Placement placement(TRY(get_membership(TRY(query_nodes(config, kCallTimeout)))));
  std::uint32_t different_count = 0;
  for (std::uint32_t segment = 0; segment < config.segment_count; ++segment) {
    const auto names_by_digest = TRY(digest_current_replicas(config, placement, pinned.snapshot,
                                                             static_cast<SegmentId>(segment)));
    for (const auto& [digest, names] : names_by_digest) {
      fmt::print("segment {}: {} pages, digest {:016x} on {}\n", segment, digest.page_count,
                 digest.hash, fmt::join(names, ", "));
    }
    if (names_by_digest.size() > 1) ++different_count;
  }
  if (different_count > 0) {
    return make_error(ErrorCode::kDataCorrupted, "the replicas of {} of {} segments differ",
                      different_count, config.segment_count);
  }
  fmt::print("the replicas of all {} segments are identical\n", config.segment_count);
  return check_storage_nodes_answer(TRY(query_nodes(config, kCallTimeout)));
}

}  // namespace quorate
