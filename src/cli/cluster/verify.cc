#include "cli/cluster/verify.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "cli/client/maintenance_session.h"
#include "cli/client/parallel.h"
#include "cli/cluster/status.h"
#include "node/control_client.h"
#include "protocol/placement.h"

namespace quorate {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(5);
// Several checkpoint intervals.
constexpr auto kCheckpointTimeout = std::chrono::seconds(60);

// Each node scans about this many of its segments at a time.
constexpr std::size_t kScansPerNode = 2;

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
Result<bool> advance_scans(ControlClient& nodes, const Snapshot& snapshot,
                           bool accepts_partial_pages, std::vector<ReplicaScan>& scans) {
  std::vector<ControlCall> calls;
  for (const auto& [node, progress] : scans) {
    calls.push_back({.node = node});
    if (progress.next_page)
      calls.back().request.digest = {snapshot, *progress.next_page, accepts_partial_pages};
  }
  const std::vector<Result<NodeReport>> reports = nodes.call_nodes(calls, kCallTimeout);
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

// The snapshot at which segments are compared, which moves on when its writer stops. Thread-safe.
class SharedSnapshot {
 public:
  explicit SharedSnapshot(PinnedSnapshot pinned) : pinned_(std::move(pinned)) {}

  Result<Snapshot> renew_if_lost(const ClusterConfig& config) {
    const std::scoped_lock lock(mutex_);
    if (!pinned_.connection.execute("SELECT 1")) pinned_ = TRY(pin_snapshot_on_any_writer(config));
    return pinned_.snapshot;
  }

 private:
  std::mutex mutex_;
  PinnedSnapshot pinned_;
};

// Starts over if the snapshot was lost or a replica has moved.
Result<NamesByDigest> digest_current_replicas(const ClusterConfig& config, Placement placement,
                                              SharedSnapshot& pinned, SegmentId segment) {
  while (true) {
    const Snapshot snapshot = TRY(pinned.renew_if_lost(config));
    Result<NamesByDigest> digests = digest_replicas(config, placement, snapshot, segment);
    if (digests && digests->size() == 1) return digests;
    if (TRY(pinned.renew_if_lost(config)) != snapshot) continue;
    if (digests) return digests;
    const ReplicaGroup scanned = placement.get_membership().groups.at(segment);
    placement = Placement(TRY(get_membership(TRY(query_nodes(config, kCallTimeout)))));
    if (placement.get_membership().groups.at(segment).replicas == scanned.replicas) return digests;
  }
}

}  // namespace

Result<NamesByDigest> digest_replicas(const ClusterConfig& config, const Placement& placement,
                                      const Snapshot& snapshot, SegmentId segment,
                                      bool accepts_partial_pages) {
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
  ControlClient nodes(TRY(load_control_credentials(config)));
  for (auto advance_time = client::Clock::now(); std::ranges::any_of(scans, is_unfinished);) {
    if (TRY(advance_scans(nodes, snapshot, accepts_partial_pages, scans)))
      advance_time = client::Clock::now();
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
  SharedSnapshot pinned(TRY(pin_snapshot_on_any_writer(config)));
  const Placement placement(TRY(get_membership(TRY(query_nodes(config, kCallTimeout)))));
  std::atomic<std::uint32_t> different_count = 0;
  const auto verify_segment = [&](int /*worker_index*/, std::int64_t segment) -> Result<void> {
    const auto names_by_digest =
        TRY(digest_current_replicas(config, placement, pinned, static_cast<SegmentId>(segment)));
    std::string lines;
    for (const auto& [digest, names] : names_by_digest) {
      lines += fmt::format("segment {}: {} pages, digest {:016x} on {}\n", segment,
                           digest.page_count, digest.hash, fmt::join(names, ", "));
    }
    fmt::print("{}", lines);
    std::fflush(stdout);
    if (names_by_digest.size() > 1) ++different_count;
    return {};
  };
  const std::size_t worker_count =
      kScansPerNode * placement.get_storage_nodes().size() / kReplicaCount;
  TRY(client::run_on_workers(std::max(static_cast<int>(worker_count), 1), config.segment_count,
                             verify_segment));
  if (different_count > 0) {
    return make_error(ErrorCode::kDataCorrupted, "the replicas of {} of {} segments differ",
                      different_count.load(), config.segment_count);
  }
  fmt::print("the replicas of all {} segments are identical\n", config.segment_count);
  return check_storage_nodes_answer(TRY(query_nodes(config, kCallTimeout)));
}

}  // namespace quorate
