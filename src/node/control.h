#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/backup_messages.h"
#include "node/cluster_config.h"
#include "storage/pages/page_digest.h"
#include "storage/salvage/forced_restart.h"

// The requests that commands send to running nodes, authenticated by the cluster secret.

namespace quorate {

struct Metric {
  // Without the "quorate_" prefix. A counter's name ends in "_total", and those of a histogram in
  // "_bucket", "_sum" or "_count". Labels can follow. The samples of a family are adjacent.
  std::string name;
  std::uint64_t value = 0;
};

struct KnownNode {
  NodeId id{};
  NodeGeneration generation = 0;
  bool is_removed = false;
};

struct NodeReport {
  // A writer accepts commits, or every replica of a storage node is active.
  bool is_ready = false;
  // What an operator should know, such as why the node is not ready. Usually empty.
  std::string detail;
  std::vector<Metric> metrics;
  // The log entries that the node has applied. A writer's snapshot is closed.
  Snapshot applied;
  Membership membership;
  // The answer to ControlRequest::digest.
  std::optional<DigestReply> digest;
  // The nodes without whose replies a storage node's logs cannot restart.
  std::vector<NodeId> awaited_nodes;
  // The node refuses to work, because it has evidence that the fault limit was exceeded.
  bool shows_loss = false;
  // The node's disk holds what a forced restart has discarded.
  bool is_fenced = false;
  // The subdirectories of `quarantine/` in a storage node's data directory (E7).
  std::vector<std::string> quarantined_snapshots;
  // The answer to ControlRequest::describes_disk.
  std::optional<DiskSummary> disk;
  // Where ControlRequest::rollback_check continues, unless it has reached the last page.
  std::optional<PageId> next_unchecked_page;
  // The answer to ControlRequest::cold_log_check.
  LogIndex cold_entry_count = 0;
  // The indexes of the parts whose FinishPart the node awaits.
  std::vector<std::uint32_t> unfinished_restore_parts;
  // The answer to ControlRequest::backup.
  BackupReply backup;
  // These tell the process from that of a copy of its cluster with the same addresses.
  std::int32_t pid = 0;
  std::string cluster_file;
  std::string data_directory;
  // The nodes of which the process has learned from cluster files, commands and its peers.
  std::vector<KnownNode> known_nodes;
};

enum class FaultKind { kDropOutgoing, kDropIncoming, kDelay, kStallDisk, kFillDisk, kHeal };

struct Fault {
  FaultKind kind = FaultKind::kHeal;
  // For the network faults.
  std::vector<NodeId> peers;
  std::uint32_t delay_ms = 0;
};

struct MembershipChange {
  enum class Kind { kDrain, kCancelDrain, kRemoveWriter };
  Kind kind = Kind::kDrain;
  NodeId node{};
};

struct ControlRequest {
  // Applied before the report is made.
  std::vector<Fault> faults;
  // For a storage node.
  std::optional<DigestRequest> digest;
  // Unless empty, replaces the addresses from the node's cluster file until it restarts.
  std::vector<NodeConfig> nodes;
  std::vector<NodeId> removed_ids;
  // For a writer. Committed before the report is made.
  std::optional<MembershipChange> membership_change;
  // For a storage node.
  bool describes_disk = false;
  // See LogSummary::last_closed_header.
  LogPositions available_entries;
  // See StorageNode::suspend_appends.
  bool suspends_appends = false;
  std::optional<ForcedRestartPlan> forced_restart;
  // Fails unless the first pages from first_page on can return to the snapshot. Changes nothing.
  std::optional<DigestRequest> rollback_check;
  // Reads some of the entries after this one from the cold log.
  std::optional<EntryId> cold_log_check;
  // For a storage node. The report then has nothing but the answer.
  std::optional<BackupRequest> backup;
  std::optional<RestoreRequest> restore;
  // For a writer. NodeReport::applied stays readable while any transaction that is open now is.
  bool pins_snapshot = false;
};

struct ControlReply {
  std::optional<std::string> error;
  NodeReport report;
};

struct ControlCall {
  NodeConfig node;
  ControlRequest request;
};

// Makes the calls concurrently, and returns their results in order. Blocks for at most timeout.
Result<std::vector<Result<NodeReport>>> call_nodes(const ClusterConfig& config,
                                                   const std::vector<ControlCall>& calls,
                                                   Duration timeout);

}  // namespace quorate
